# Memory that serves any size

**Problem.** The arena kept a free list for each size class, and never moved memory between them. An outage of the upper layers that filled it
with small blocks left none for the next outage's large ones, while admission, which counts bytes, still said yes.

| Option | Verdict |
| --- | --- |
| Pages that belong to one class until they are empty, as in mimalloc | not built: one long-held block pins a page, and arenas range from kilobytes to gigabytes |
| TLSF for everything | not built: it needs a header for each block, and touches both neighbours at every free |
| Short free lists in front, and joined runs behind | chosen |

Each class keeps up to a sixty-fourth of the arena, or 4 MB (64 kB for blocks above 1 kB, since [O13](bugs/O13-memory-follows-peaks.md)), newest first, so the slot path still pops and pushes a list. Beyond that a freed
block joins its free neighbours. Callers give the size back, so blocks need no header: one bit a grain marks the ends of free runs. An allocation
that would fail first empties the lists, which is the only step that is not constant in time.

Held blocks have since got [a small log](rounds-and-blocks.md#the-log) in front of it.

The test fills 16 MB with each of seven sizes in turn, and keeps three blocks of each. Every size gets at least 90% of the arena.

It is not free. Allocating and freeing a run of buffers of mixed sizes, best of five on one core of a busy virtual machine, twice each:

| buffers live at once | lists only | now |
| --- | --- | --- |
| 2,000, as in a few slots | 4.9 ns | 7.2 to 8.5 ns |
| 200,000, as in an outage | 89 to 105 ns | 284 to 287 ns |
