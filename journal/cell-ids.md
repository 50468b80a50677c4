# Telling a cell from the last one with its number

## The problem

A user's number rests on its carrier's, and a site has only as many of those as the largest had at first. So a new cell must be able to take a removed one's number. The site and the upper node read that change at different times, and one may be cut off from the store for long. A lagging site aired 742 slots of another cell ([W500](bugs/W500-another-cells-slots.md)).

## Options

Only the last was built, so there are no figures for the others.

| option | why not, or why |
| --- | --- |
| Never use a number again | A full site could never replace a cell |
| Refuse a removal and an addition in one change | Two changes do the same to a site that misses both |
| Use a number again once both ends have reported the removal | Sites may not write to the store, and one that is down would stop the change |
| Put the version in each slot | Any change would blank every cell of a lagging site, and a restored store gives a version twice |
| Have servers check each plan's cell | A server that is cut off from the store would refuse a cell that it decodes rightly. It would also not know what the application has been told |
| Store a cell with each block | It changes the spool, the third copy and the application's log. A block has its user already |
| An id for each cell, which the two ends compare, and no user in two cells | No stored block and no slot grows by a byte |

## How it works

An id is a digest of the cell's name and its number's last id. A count would be given twice after a restore. A removal changes the id too, and a change of width does not.

A downlink slot already named the site's run, which servers only pass on. It now names the run mixed with the id. The gate compares that when the bits come, and again when they are due.

The upper node asks each site every 8 ms what has aired, and sends its ids along. The site starts no block in a cell on which they differ. It ends a former cell's user at once if blocks wait behind an open one. It ends whoever has the place once both agree.

A site's state had only 16 spare bytes, so it keeps one digest of its ids. A site that restarts in the middle of a change therefore ends the users of every cell that is not one of the pool's first.

A former cell's last blocks may still come after `on_network`. They are of users that end, and never of one of the new cell.

## Wrong guesses

- The first build told the MAC's new part of no change while it ran. The tests of a lagging site and of the removed cell both failed on that.
- The random test first read the records of a running pool, and took the newest slots for ones that nobody had submitted.

## Random changes

`FAULTS_SEED=N FAULTS_CHANGES=20 tests/faults/play.py random_changes_of_seed_1` made 200 changes, with N from 101 to 110, on real processes in time stretched 10 times. Nine runs passed. They aired no wrong slot, had no user in two cells, and lost no block. Seed 101 lost no block either, but raised [a false alarm](bugs/W510-pool-stopped-twice.md), and so ended before its cells were judged.
