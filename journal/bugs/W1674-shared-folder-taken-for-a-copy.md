# W1674: a shared folder is taken for a copy

**Status:** mended

**Found by** a model that tested the operator's procedures.

**How it showed.** `ranpool pool` refused every change after one host's clock had been over 3 s ahead. It refused `apply --stopped` if the last node had stopped over 3 s after the others.

**Cause.** The guard of [O25](O25-copied-folder-passes-for-shared.md) compared times by different hosts' clocks, and counted stopped nodes.

**Fix.** If those times differ, the command watches the folder for up to 3 s. It is shared if two hosts write to it. It also passes if none writes, every host has left facts, and no node answers.

**Test.** `faults.shared_folder_is_known_with_one_clock_ahead` and `..._after_a_slow_stop`.

**Cost.** Such a command waits up to 4 s. While only one host writes, it still needs `--shared`. A copy with every host's facts passes while no node answers, since it has the same files as the shared folder.
