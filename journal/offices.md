# Offices

**Problem.** One test, `apart`, decided both where a block's two copies should go and where they may go. Two offices had to be declared as two domains, so the surviving one acknowledged nothing. Racks could only be dealt in turn.

All figures are simulated, on one seed, unless they say otherwise. A model measured them.

## The choice

`sim-scale-two-offices` loses four of eight servers at once:

| Declared as | Uplink played | On time | Promises broken |
| --- | --- | --- | --- |
| `pool.domains: 2` | 37% | 90.4% | two copies, on time |
| Hosts alone | 100% | 99.69%, since some pairs die whole | on time |
| `pool.offices: 2` | 100% | 100% | none |

So an office is only a preference. ACKs, the roll and the witnesses stay on hosts and racks. The same holds with nothing missed for three offices, offices of five and three, racks within offices, divided sites, layers, a surge, and five other moments of the loss.

To make the office a domain of the ledger too was not built. It would spare the page of a site that reboots while an office is away. But the survivor's blocks have both copies in one office, so the rule would have to follow which pairs existed when. The operator's `remove --force` says the same thing, and the ledger already takes it.

A declared host without a rack counts as a rack of its own. `Spread` can tell in one pass whether any two of some servers are apart only while there are two attributes, and the host that addresses imply is the second.

Under load, offices may change freely. Racks and hosts may not, but for new servers: a node that is behind would trust a domain that is one no more. The exception is a domain that becomes an office, within which no pair lies while another office serves.

## What the whole loss showed

| Finding | Change | Gain by itself |
| --- | --- | --- |
| The link's top dealers are the first eight servers. With offices in blocks, all eight died, and the spans no longer shared the link | The first three of each office are dealers too | 480 carriers on 30 servers: 3.95% refused, then 1.10%. Losing the other office gave 1.04% |
| Offices that were only cut apart: the upper node beside the first server took the other's sites. Their servers still heard the old node, so they never missed one, and nothing was aired or delivered until the cut healed | A site tells its pair the tenure every 8 ms | A cut of 0.5 s in 1.8 s: 11.3% blank, then 4.9% |
| That takeover was needless, and the displaced node went on handing in slots | A node that hears no server of some office asks the site first. One that is displaced learns it from the site's knock | 4.9%, then 0.43%. Both sides keep their sites |
| A fresh copy whose partner is silent avoids that partner's office, unless it has been heard since. Most of a dead office is missed only after 3 ms, which is past the deadline. After a single crash, that left a few blocks in one office | Blocks that have waited 10 ms with both copies in one office are copied across | With the third copy off, a crash and then an office's loss left 14 blocks undelivered, and then none. The same copies a backlog to an office that returns |
| With three offices, a pair went back every 64 ms to a server that could not reach the upper node | Such a server gains nothing by its office | The pairs stay |

The majorities needed less than was feared. The first server in service already breaks a tie of halves, and the half without it takes over after 100 ms on the site's word. The site also proves the ledger where too few servers can. `pool accept` objects only to more than half unheard.

A census does wait for a silent office. That holds up only the old users of a site that reboots meanwhile, with a page, and both are avoided once the office's servers are removed.

The cores' reserve takes another office as what may fail. So a pool in two offices admits only what one could carry. That was not measured against a reserve for one host.

## What is left

- The pool's timing does not know the delay between offices. At 100 us each way, 99.92% are on time through the loss, and at 250 us 99.38%, which breaks promise 5.
- The simulator has no limit on the link between offices, and gives each site the same fibre to all of them.
- `size` takes offices as equal. Its quick estimate found no size for one network whose single site fills a server of two cores, and found one with four. The likely cause is that it does not play a crowded site's move.
- Blocks that a drain hands on span offices only by its first choice, and by the later copy.

`ranpool search --offices 1` found no failure in 650 schedules, from seeds 730000 and 731000, and `--offices 0.5` none in 150 from 732000.
