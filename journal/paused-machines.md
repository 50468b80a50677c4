# No program can keep a paused machine from airing an old slot

A virtual machine that is paused with all its clocks hands its radio old slots for a few milliseconds afterwards. [W13](bugs/W13-suspended-host.md) mended each case in which a clock or a datagram shows the pause. This is why the rest cannot be mended in the site.

1. Take a run with no fault, in which the site calls `transmit` for slot N in time. There must be one, or the site never airs.
2. Before that call the program reads something for the last time: a clock, a socket or memory.
3. Take a second run, which is the same up to that read. The machine is then paused for a second.
4. The program is in the same state, and reads nothing more. So it makes the same call, a second late.

This holds for any program. So a lease, a ping before each slot, or a clock outside the machine only moves the last read. With none of those, the same argument covers each slot until a datagram from after the pause has come.

Only what lies outside the machine can refuse. `transmit` gives the radio the slot's whole number for that, and the bits are the right ones for that number.

## The radio refuses, and the guard is gone

0.7.1 had the guard that the next two sections describe. It was deleted, because it could not make the count zero. A radio had to check the number anyway, and one that does so needs no guard. The guard cost two pings a slot, and blanked up to 0.64% of a busy host's slots, stretched. It also did nothing for a site that was paused together with a server.

| Option | Verdict |
| --- | --- |
| Keep the guard beside the contract | rejected. A radio that keeps the contract gains nothing for those blank slots |
| State the contract, and leave `transmit` returning nothing | rejected. A radio with no clock would lose the guard in silence, and the site would report a refused slot as aired |
| `transmit` returns whether it took the slot | chosen. An old radio does not compile until its author has read the contract, and a refusal is counted and reported as blank |

An O-RAN radio refuses later, across its fronthaul, and only counts that. Its adapter returns true, so the report then means that the radio was handed the slot.

The rig's radios never refuse. Their air runs on the site's clock, which the gate has just read, and their devices hear each slot under its number. A second look at the same clock would only hide the gate's faults from the checker. For that reason the fault tests' radio has a clock only in the two tests of this contract.

The setting `radio.may_pause` lived only between two commits before 0.7.1, so no release has stored it.

## A round trip before each slot

That cuts the stale slots to one. A guarded site pings two servers after each gate, and airs the next slot only if one has answered and is under a slot ahead. These figures are from a trial of the same rule:

| Run | Without | With |
| --- | --- | --- |
| `small`, `surge-link`, simulated: blank slots | none | none |
| `crash`, simulated: blank of 26,898 | 5 | 5 |
| `small` for 0.5 s, simulated: the pool's busy time | 0.62 s | 0.64 s |
| `small` with 50 km of fibre, simulated: blank slots | none | all |
| One live site, stretched 10 times on an overloaded host, twice: slots that did not air | 1.4%, 1.2% | 1.3%, 2.5% |

From 20 km of fibre an answer may not be back within a slot. The site then allows as many slots as the round trip takes, and that many can be stale.

## Who pays for it

Any stall of both servers for 300 us blanks a slot that had arrived. These runs had the guard at every site, by turns with none. The live ones had one site, on three cores of a host with a load of about 99 on 32.

| Run | Without | With |
| --- | --- | --- |
| `sim-admit-link-dips`, simulated: blank slots | 3.0% | 6.1% |
| `sim-admit-overload-both-ways`, simulated: uplink | 3,696 Mbit/s | 3,568 Mbit/s |
| Live, stretched 10 times, five runs: blank slots | none | 0 to 0.64% |
| Live at true time, five runs: blank slots | 40 to 71% | 50 to 78% |

| Option | Verdict |
| --- | --- |
| A setting, off by default | built first, and deleted. The default was unsafe |
| Every site | rejected. A real machine cannot be paused so, and would pay for nothing |
| A site whose processor shows a hypervisor, unless the pool is on loopback | chosen for 0.7.1. On loopback the servers are paused with it. A processor other than x86 counts as virtual |

**A wrong guess.** That the guard was ready to be the default. A site whose host's clock was 4 ms behind aired nothing at all, since so small an offset is never corrected. An offset of up to 20 ms is now accepted once it has lasted for 20 ms.
