# L650: `salvage` without the server's `--spool` exited with 0, and nothing was delivered

**Status:** mended

**Found by** a model that tested the operator's tools on the real programs.

**How it showed.** 62 to 71 acknowledged blocks lay in `DIR/spool`, of which neither the log nor `--dry-run` told. Removing the dead server then gave them up.

**Cause.** `salvage` did not read `NODE.spools`, and a server looks only at the places that are noted there.

**Fix.** It refuses a place that the note lacks, as with a wrong `--spool` or a disk that is not mounted, and names the right one. If there is no note, it writes one, so a start that looks elsewhere tells of the files.

**Test.** `faults.salvage_refuses_a_place_that_the_server_does_not_read`.
