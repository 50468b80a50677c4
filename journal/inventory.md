# Unequal sites

**Problem.** A scenario could only describe sites that were all alike, with load spread by a Zipf law. A RAN engineer has a spreadsheet. Its utilisation,
typed in as `uplink_load` under TDD, more than doubled one answer, since that key is a share of all slots and the counter is a share of uplink slots.

| To number the carriers | Verdict |
| --- | --- |
| Densely, with a table from carrier to site | not built: `site * carriers_per_site + index` is in the history, the spool and the library's interface, and on the slot path of every node |
| As if every site were the largest, the missing carriers with no PRBs | chosen. A carrier with no blocks sends nothing, so the protocol needed no change. It costs table entries, and kept memory that is never touched |

| To carry the table to a run's other processes | Verdict |
| --- | --- |
| A copy of the file | not built: blanks take the scenario's values, and the saved scenario holds the derived ones, so it would read back differently |
| The resolved table as text inside the scenario | chosen. Sizing makes a site's own box by keeping only its rows |

Each site has its own fibre in the emulated network, while the pool's timing is set for the longest. The link governor looks for a queue in the
quickest round trip, so a near site would have hidden 2 us of queue for each 200 m that it is nearer. Trips now count as if from the furthest site.

**Left out.** The number of antennas is the pool's and is not in a plan, so a mixed table is played with the most, and says so. Events name sites by number.

## Headings that are nearly right

Ignoring unknown columns was meant as a kindness. It played `UL PRB Utilization Rate(%)` of 45 as the default 3%, and `size` answered 2.3 Gbit/s for 11.8.

| option | |
| --- | --- |
| Refuse every unknown column | every real export has dozens |
| Take the nearest heading | `UL PRB used` is a count, and `Distance` may be between sites: a wrong guess is as silent as before |
| **Read a heading only if every word of it is known; refuse one that may mean a missing column** | an empty column of the documented name is the way out |

Of 186 variants of three inventories, as spreadsheets save them, one was misread in silence: a line with only the site's id became a site. It is now refused, as one with only its name was.
A cell that a site lists twice is refused too, since an export with a row for each hour would otherwise multiply the carriers.
