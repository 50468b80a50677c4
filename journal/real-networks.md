# A network as it comes

## Receive offload

**Problem.** With GRO on, the kernel joins one flow's packets before the socket filter runs, and all go to the first one's shard. A host with several sites sent all its shards' datagrams as one flow.

| option | why not, or what it gave |
| --- | --- |
| Do not ask for GRO | not built. Pieces lose their trains, and with `rx-gro-list` the kernel joins anyway and cuts up after the filter |
| Pass strays from shard to shard | not built. It corrects what need not happen |
| A destination port for each shard | not built. Every stored address book would change |
| A source port for each shard (chosen) | one more `sendmmsg` for each shard in a flush, and none on loopback, which joins nothing |

Across namespaces, with time stretched 25 times, interrupts held for 20 us of air time and a kill, 58% of slots were on time with one source port at MTU 1500 and 82% at 9000. With a port for each shard it is 100%, and no datagram is missteered.

## Probes

A small MTU on one path passes until a crash sends full packets there. Smaller pieces would hide it inside the office, but a host cannot shrink what others send to it, so it is found and named instead.

Probes go one way, and the receiver judges: four rounds without a full one, or without one to a group, in which as many bytes came in small ones ([O37](bugs/O37-congestion-taken-for-mtu.md)). No answer is needed, a dead peer is no finding, and each probe carries its sender's verdict on the other direction. They wrap a port, so
both transports have them and no node knows. One every 10 ms from each of Kestrel's sites would have been 1.7 Gbit/s, so the interval follows from a thousandth of the link. A bad host is then still visited within a second by somebody, but one given pair only every
30 s to 2 minutes. On the test's bridge, a narrow port and lost multicast were named at both ends within 4 s of the start.

## DPDK's drivers

Read in 22.11.9. No card was at hand, and the mock in `tests/dpdk` knows only what the source shows, not what firmware does.

| driver | what it does | so |
| --- | --- | --- |
| i40e | wants a whole destination address and an EtherType, or a VLAN item | one exact rule for each address and group |
| ice, iavf | their flow directors take any mask for a whole one | the same |
| iavf | has no rule with a VLAN; promiscuous mode leaves multicast out; a list has 64 groups | try the EtherType next; a list, then all multicast |
| ixgbe | its EtherType filter compares no address | it cannot steer |
| ixgbevf | ENOTSUP for promiscuous mode means that it still filters | list the addresses, which a spoof check also wants; ENOTSUP passes only from a virtual device |
| AF_PACKET | drops frames over 2 kB as sent; its rings are locked memory, 9 MB a queue at MTU 9000 | its sizes follow the MTU and `ulimit -l` |
| the environment | its threads take every CPU of the caller but the lcores: the polling ones | it starts from a thread on the spare CPU |

For a card that cannot steer, a refusal was the first plan. It would have shut out ixgbe, virtio and iavf without a flow director, and could not catch a card that takes rules and ignores them. What was wrong with the old fallback was that one shard did
all the sorting, in its own rounds. Now any shard that is reading takes the queue's lock if it is free and sorts for all, and the first frame on a wrong queue turns that on. Its cost on a card is unmeasured.
