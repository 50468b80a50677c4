# H2302: a DU's client never ends if its listener resends what fails

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** A `Listener` handed each failed PDSCH in again for a later slot. `~Client` then gave 8 million answers in 10 s, and never returned.

**Cause.** Once closed, `Exchange` answers each new PDU at once, and goes on while there was any.

**Fix.** It takes 65,536 PDUs after it has closed, and drops any more. No client can both answer every PDU of such a listener and end. To drop all of them would take answers from a listener that resends a few times, which worked. To call `on_failure` would make a gNB exit with an error at each stop.

**Test.** `du.Rules.TheClientEndsThoughItsListenerResendsWhateverFails` fails without the limit. The first case now ends.

**Cost.** A PDU beyond that number gets no answer.

**A second model's verdict on the proof, by reading: it holds.** Each answer makes another PDU, so the last answer leaves one open. It needs some bound, and does not justify this one. The count begins only at the close, so a running client drops nothing.
