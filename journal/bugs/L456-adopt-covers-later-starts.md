# L456: `adopt` stood until any node used it

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** Repeated for a running node, it let a later start without the disk serve, and 302 blocks were lost. Given for one node, it was used by a standby that lacked its mount, and 614 were lost.

**Cause.** It was a flag for each site, with no node or ledger, and a running node left it standing.

**Fix.** It names the node, and the ledger if one was refused. A running node ends it, and a node remembers those that it has ended. See [the operator's word](../operators-word.md).

**Test.** The four tests of the class `Adopt` in `tests/faults/test_operators_words.py`.

**Cost.** A refused start writes to the store once before it exits.
