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

## Headings

**Problem.** Each release misread a new sheet and said "Held". 0.2.0 ignored unknown columns: it played `UL PRB Utilization Rate(%)` of 45 as the default 3%, and `size` answered 2.3 Gbit/s for 11.8.
0.3.0 refused a heading that looked like a missing column, by lists of hints and edit distance. It played `UlBandWidth` of 20 as 100 MHz, a load of 41% as 15%, three hours of two cells as six cells, LTE rows as NR, and one site as two.

| option | |
| --- | --- |
| Take the nearest heading | `UL PRB used` is a count, and `Distance` may be between sites: a wrong guess is as silent as before |
| Refuse only what may mean a missing column | failed in 0.3.0, on five of twelve sheets. A list of hints is never complete, and `Hour` or `Technology` changes what a row is without resembling any column |
| **Refuse every heading that is not read, mapped or ignored by name** | chosen. Nine of the twelve sheets need one pasted line or two, and one has a row that is refused |

**Wrong guess.** Refusing every unknown column was first rejected because a real export has dozens. The message lists them all, so that costs one paste.

The spelt-out names of 0.3.0 stay, since its manual promised them and every word of one must be known. The message suggests no mapping, which would be the same guess again. It lists the columns that the sheet lacks, each with what happens without it.
Someone who ignores `Technology` unread still has LTE rows played as NR; the report then names the column as ignored.

A row of totals was any name that began with such a word and had " row" or " site" later, which dropped a site called `Summer Row`. It is now the word alone, or with a count.

Of 316 variants of five sheets, as people and spreadsheets save them, none was misread in silence. Counting letters of other scripts as words, so that a Chinese heading is not read by its `PRB` alone, at first refused full-width brackets.
