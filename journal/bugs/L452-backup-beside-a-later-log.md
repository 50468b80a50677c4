# L452: a backup that was unpacked in place was passed over

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The restored log landed beside a later one, which won. The example padded its restored file with 100 kB of zeros, and no alert fired.

**Cause.** Each start names its log anew. Two logs are also what a crash can leave, so the lower one was removed without a word.

**Fix.** A claim file gets a byte once all earlier logs are gone. A lower log beside such a claim stops a run and refuses a start, with both ways out in the message. Nothing is chosen for the operator, since the program's own files may go with either log. The example refuses a file that is shorter than its checkpoint says.

**Test.** `durable.Durable.RefusesABackupThatIsUnpackedBesideALaterLog` and `faults.receiver_does_not_pad_a_file_that_is_shorter_than_its_log_says`.

**Cost.** One more sync of the folder at a start. A log that 0.7.0 wrote has no such byte until its first start.
