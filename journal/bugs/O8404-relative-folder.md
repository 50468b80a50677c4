# O8404: a DU with a relative folder leaves service after a `chdir`

**Status:** mended

**Found by** a model that saw it once in a DU of its own.

**How it showed.** The DU left service. In the test, a DU that changes its working folder no longer follows `ranpool pool apply`.

**Cause.** The nodes open files for as long as they run, by the paths that the program gave.

**Fix.** `Pool` makes its folder absolute when it is made, and the folders of the keys, the state and the spool when a node starts. That covers a DU and every other program. The ledger's folder was absolute already.

**Test.** `faults.du_that_leaves_its_working_folder_goes_on_reading_the_map`.

**Cost.** The library's errors name the whole path.
