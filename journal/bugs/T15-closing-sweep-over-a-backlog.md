# T15: a closing sweep over a backlog makes slots late

**Status:** mended

**Found by** a model that measured T12's fix at true time, and bisected. W22's fix brought it in, and no release has it.

**How it showed.** In `live-server-backlog-ends`, 170 to 340 slots were late about 250 ms after the upper node returned, against 6 to 42 one commit earlier (3.5 s, spool off, rig-late slots left out). The simulator did not show it.

**Cause.** Since W22's fix a sweep also runs while its site reports. Each of a round's 256 questions makes a holder look up 64 blocks in cold memory, within one turn.

**Fix.** A round ends once its masks cover 512 blocks that the upper node knows of, and those count against its budget of questions.

With this and [T12](T12-spool-removal-stalls-a-core.md), six plays of the whole case on a quiet 32-core host had 29 to 253 late slots, and five kept the limit of 150. 0.4.0 had 69 to 449, and three kept it, although it did not count late refusals (T8).

**Test.** `custody.Backlog.AClosingSweepAsksAboutFewOfItsBlocksAtOnce`.

**Cost.** A view closes later over a backlog: 2 ms for each 512 blocks of a site.
