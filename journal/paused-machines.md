# No program can keep a paused machine from airing an old slot

A virtual machine that is paused with all its clocks hands its radio old slots for a few milliseconds afterwards. [W13](bugs/W13-suspended-host.md) mended each case in which a clock or a datagram shows the pause. This is why the rest cannot be mended in the site.

1. Take a run with no fault, in which the site calls `transmit` for slot N in time. There must be one, or the site never airs.
2. Before that call the program reads something for the last time: a clock, a socket or memory.
3. Take a second run, which is the same up to that read. The machine is then paused for a second.
4. The program is in the same state, and reads nothing more. So it makes the same call, a second late.

This holds for any program. So a lease, a ping before each slot, or a clock outside the machine only moves the last read. With none of those, the same argument covers each slot until a datagram from after the pause has come.

A round trip before each slot would cut the stale slots from a few to one. It was not built. It would not keep the promise, and one lost answer would blank a slot.

Only what lies outside the machine can refuse. `transmit` gives the radio the slot's whole number for that, and the bits are the right ones for that number.
