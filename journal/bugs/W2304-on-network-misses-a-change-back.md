# W2304: `on_network` misses a change that is taken back between two runs

**Status:** mended

**Found by** a model that tested the library's clients.

**How it showed.** A program was told in one run that a carrier had grown from 51 to 106 PRBs. That was taken back before its next run on the same `Pool`, and it was never told.

**Cause.** A run compared the network with the one that the `Pool` was made with, and not with what the program had last been told.

**Fix.** Once a `Pool` has called `on_network`, each later run begins with that call. A program whose network has never changed gets no new call.

**Test.** `faults.program_is_told_of_a_change_that_is_taken_back_between_its_runs` fails without the fix. The first case now ends with 51.

**Cost.** Such a program may be told of a network that it has already.
