# H63: drained servers get a right cursor disowned

**Status:** mended

**Found by** a model, on real processes. It is [H61](H61-right-cursors-disowned.md), which has the cause, the fix and the tests.
