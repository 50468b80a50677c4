# L17: a spool that was not read counts as proof that its server holds nothing

**Status:** mended

**Found by** models that failed disks and mistyped settings under 0.3.0.

**How it showed.** With one bad page, a failed sync, a disk that was mounted late, `spool.mb: off` or a wrong `epoch_ns`, 300 to 1,300 blocks were given up while a spool had them.

**Cause.** Any error looked like no file, a missing folder was made anew, and a spool that was off was not read. The server then answered that it had nothing.

**Fix.** A server keeps what it could read, spools that again, and leaves the file alone. It reads a spool that is off. It notes each place of its spool, with the mount, in `DIR/NODE.spools`, and so notices a disk that is missing or mounted over, and a `--spool` that was left out. It writes nothing below a missing mount. With anything unread it serves, and its answers say so: the proof then counts its blocks, but takes it for unaccounted, until a view has closed over that boot or it is removed. A server with another epoch is not heard at all (S1).

**Test.** `tests/faults/test_unread_spools.py` and `test_bad_disks.py`; `spool.Spool.KeepsWhatItReadBeforeAnError...` and `ThatIsOffStillGivesBack...`. The script `review/spool_read_error` was changed to leave its site in service, since it added a drained site while the upper node was away.

**Cost.** After a power cut, users whose blocks such a server may hold do not end until the operator mends or deletes the files. A mount is known only from this release's first start on.
