# V41: a report looks green with 83% of PRBs refused

**Status:** mended

**Found by** a model that overloaded a pool.

**How it showed.** The summary began with five times "kept", and the page with five green cards.

**Cause.** Promises cover only what was admitted, and the summary gave the refusals further down.

**Fix.** Both begin with `not_carried`, and the cards are then amber. The exit status stays 0, since it is of the promises.

**Test.** `verdicts.Head.*` and `check.Page.BeginsWithWhatWasNotCarried*`.
