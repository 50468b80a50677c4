# O8700: an interrupted `keys retire` cannot be repeated

**Status:** mended

**Found by** a model that tested the fixes of keys on real processes.

**How it showed.** The folder of keys was read-only, so `retire` recorded the retirement and wrote no file. Once the folder was writable, 3 of 3 repeats were refused.

**Cause.** A step first asks whether all nodes have the last step's file. They had it, but said that they refused it, since the record had retired its old key.

**Fix.** `retire` asks no node if the store or the pool's folder already has that retirement, since the step can then cut nobody off.

**Test.** `faults.retirement_that_wrote_no_file_can_be_repeated` fails without the fix.

**Cost.** `retire` reads the record once more.

**Options.** Writing the files before the record would leave files that name an entry that was never made. That was not built.
