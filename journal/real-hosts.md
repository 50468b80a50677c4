# The final design on real hosts

## The question

Does the pool keep its promises when real hosts lose power? And was [T9](bugs/T9-late-on-separate-machines.md)'s lateness the pool's, or the test network's?

One machine cannot answer either. There a killed process leaves its unsynced writes in the kernel, all nodes read one clock, and a shared folder is a local one. T9 never showed there.

## The plan, written before the run

Eight virtual machines are the fewest that play every fault:

| hosts | cores each | why |
| --- | --- | --- |
| 1 | 8 | The sites, the switch emulator, etcd and a network file system. No fault hits it |
| 2 | 2 | Upper nodes, so that one can take over from the other |
| 4 | 1 | Servers, so that two can be cut off and leave a pair. T9's servers had one core too |
| 1 | 1 | The server that joins |

A probe runs on each host throughout. It sends plain UDP to every other host, and notes how late a sleeping thread wakes on each core.

| part | what it plays | what it can show |
| --- | --- | --- |
| bare | Only the probe, with bulk UDP | What the network and the hosts do with no pool |
| T9 | Kestrel's 240 sites with T9's surge and stretch of 300, on five servers. A command is started on every host in mid-run, which was T9's suspect | Whether the lateness comes again, and what the probe saw then |
| tight | Five sites, stretched only 20 times | The network's hold-ups then exceed the pool's slack. Late slots with no hold-up beside them are the pool's |
| power cut | The upper nodes' hosts lose power, and then every server's | Whether acknowledged blocks outlive real disks |
| faults | A surge with a server's power loss, an upper node's host destroyed, a second power loss before the takeover, a partition, and a growth | All five promises |

Both checkers judge each part. The whole was rehearsed in network namespaces on one machine.
