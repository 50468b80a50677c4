# W1002: a user that has sent nothing never ends

**Status:** mended

**Found by** the search, at seed 121000868.

**How it showed.** A place's first user left without a block, while its site had no warrant. The upper node rebooted before the user's end was synced, and the application never got that end.

**Cause.** Such a user has no entry in the ledger. One was written if its site rebooted, but not if only its place was given to the next user.

**Fix.** The entry is written in both cases.

**Test.** `tests/search/fixed/silent-orphan-121000868.yaml`.
