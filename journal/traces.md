# Reading a large trace once

**Problem.** A trace has all sites' rows, in any order. Each site needs its own, by slot, and again after a crash.

| option | verdict |
| --- | --- |
| Each site streams the CSV | not built: 240 passes over the file, on the slot path, and a bad row found mid-run |
| Load it whole | not built: 120 MB a process for 10 million rows |
| Check and merge-sort it once into a file by site | chosen |

A site reads 512 rows at a time from its own range, and keeps only its position across a crash. The sorted file goes into
the run's folder, so no other process parses anything. `docs/scenarios.md` has the time and memory.

**A row's SNR.** Rows have an MCS and no SNR. With the user's SNR drawn as in the model, MCS 27 on a 5 dB user would never
decode and the run would never drain. So the SNR is raised to what the MCS needs, and never lowered.

**What went wrong.** Saving a sample in 42 other ways found one silent misread: a spreadsheet's `#N/A` in the first column
was taken for a comment, and its row dropped. A header with no rows was also accepted, and is now an error. For YAML, the
same exercise showed that yaml-cpp does not end a line at a lone CR, so a leading comment could swallow a whole file and
leave the defaults.
