# More carriers and users for a site

## The problem

A carrier's number was `site * carriers_per_site + index`, and a user's `carrier * carrier.users + index`. Ledgers, spools, the sites' states and applications' own records hold those numbers, and the check at the end of each block covers its user's. So a new band on the largest site took a new pool, and [`carrier.users` could never change](bugs/O855-users-can-never-change.md). A model that played an operator met both among a month's ordinary changes.

## Options

Only the last was built, so there are no figures for the others.

| option | why not, or why |
| --- | --- |
| Number new pools for 12 carriers of 4,096 users | Pools that exist gain nothing. Every table by place would be 192 times as large as Kestrel needs, or sparse |
| Renumber what is stored, in a stop | An application's own records cannot be renumbered, a number would pass from one site to another, and each block's check would have to be written again |
| Number anew inside, and translate at the library | The same check, and two numberings for ever |
| Give the new band a second site's number | It needs a second key, run and ledger, and a DU a second upper node. It does nothing for `carrier.users` |
| Move a site that grows to a new range | Its users all end. Its ledger still needs the old range for late blocks, so there are two ranges anyway |
| Keep the first numbers, and give each site a later range of its own | Nothing stored changes its meaning, and a pool that never outgrows its first numbers has none but those |

## How it works

A later carrier is `1,000,000 + 100 * site + cell`, and a later user is `1,000,000,000 + 100,000 * site + place`. A site's places count on from its first ones, so every table by place stays dense and only grows at its end. Each change gives a cell one *lot* of places, and the configuration keeps each site's lots in order. The limits are those that a new pool has: 12 carriers a site, and 4,096 users a carrier.

`carrier.users` cannot go down. A ledger must know every place that has had a block, so nothing would be freed, and a MAC can already use fewer.

Servers and upper nodes grow while they run. A site grows only at a start, since its state is one mapped file. It goes on as before until then, so the operator picks the moment, and a rise of `carrier.users` never stops all sites at once. The start copies the state into a larger part and switches to that in one step. Users and third copies stay. A new place begins as one whose user has left, since only the ledger knows which generations are unused.

Nodes read a change at different times, and may restart with an old folder. Three rules keep that from hiding a loss.

1. **A run says how many places it has, and the upper node answers it only once its ledger has as many.** A state that has grown has no roll, so it cannot serve before that answer. An application is thus never given a number that it has not been told of.
2. **The ledger notes a run's last place before the run may serve.** An upper node that finds more places there than it knows ends no census and takes no run of that site, until it has read the change. So places that a ledger lacks have had no block, and a server's answer about them can be ignored.
3. **Only a cell's own shard answers for it**: see [W6300](bugs/W6300-first-group-answers-for-a-new-cell.md).

The first plan had no rule 1. It let the site serve at once, and barred each later place until the ledger had given it a generation. Reading the site showed two holes. A rebooted site takes one generation for all of its places from a single message. And no downlink airs until the upper node has answered for every place, so a lagging one would have blanked the site anyway.

## What was measured

On the tests' virtual clock, each cell of three sites had a block each way in every slot. One site gained a band, and then all carriers went from 4 users to 7. The two other sites missed no slot, whole or divided, in four orders of reading each. With rule 2 taken out, acknowledged blocks were not delivered in order, and so it was with the old rule in place of 3.

The same two changes were then played six times on real processes, with two sites of full load and time stretched 100 times. The host had two to three times as many runnable threads as cores. No acknowledged block was lost. The table is of the site that was not restarted.

| | attempts | missed | refused | slots | blank |
| --- | --- | --- | --- | --- | --- |
| before any change | 4,804 | 0 | 8 | 1,200 | 1 |
| the new band | 2,668 | 0 | 16 | 667 | 1 |
| more users | 2,608 | 0 | 20 | 652 | 1 |

Of those 36 refusals in changes, 32 were in three runs that shared four CPUs. They were not traced. The site that grew had no downlink for 14 to 32 slots, which is 0.7 to 1.6 s of wall time for its stop and start. Nothing was measured at true time.

## Not done

- A program that works out `ue / users_per_carrier` must be changed to ask `Network::numbering` before its pool outgrows the first numbers. `ranpool pool apply` says so. The first numbers leave no room that would keep that formula true.
- An application that sets no `on_network` must be restarted before the grown site is, and that interrupts its other sites.
- The rig's sites and the fault search have no later numbers. The tests on the virtual clock have no link rates or core time.
- The counters of an upper node's later carriers start from 0 at each of its starts.
