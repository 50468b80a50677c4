# S562: unauthenticated metrics decide a rotation

**Status:** mended

**Found by** the model that built rotation.

**How it showed.** A web server at a dead node's address, which copied another node's metrics, let `switch` go ahead.

**Cause.** The digest that a node showed was no secret.

**Fix.** The command sends a nonce to `/keys`, and each node answers with an HMAC-SHA-256 of it and of its report, under its newest key. The lock on the key folder is also a file's now, since a folder's holds on one host only.

**Test.** `faults.copied_answers_bring_no_step_of_a_rotation`. The lock was not tried across hosts.

**Cost.** A false answer can still delay a step.
