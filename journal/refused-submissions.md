# Two refused submissions, and what was taken from them

Two submissions followed 0.8.0, and CI refused both. They were mostly features, and the next round was for bugs only. So commit a451025e keeps all of their work, and 3f1a1c2c puts the tree back to 0.8.0. To bring the work back, revert 3f1a1c2c. That commit also has their journal and manual.

## What they had

They had massive MIMO with equalised layers, shared PRBs, more kinds of cell, offices, growth of a site under load, large sites and servers, fewer messages at a start, a gNB at true time, renamed folders and a shorter manual.

These are their own figures, which nobody measured again.

| By turns, on a quiet host | Busy carriers a core |
| --- | --- |
| 0.7.1 | 3, 3, 3 |
| The later submission | 5, 5, 5. Its authors put the step from 4 down to the host |
| The same with equalised layers, which moves work to the sites | 8, 7, 8 |

They missed the goal of 20 carriers a core, and their aim for the source's size by 9,459 lines. With the pool encoding for a real gNB, 1 to 8% of the PDUs went unserved.

## Why CI refused them

| Submission | Failed | Cause |
| --- | --- | --- |
| The earlier | `uplink_surge_leaves_another_sites_downlink_on_the_air` | The product: [T8503](bugs/T8503-run-of-calls-blanks-the-downlink.md) |
| | `docs.operations`, `AConfiguredFolderCarriesTraffic` | Probably the tests, which assumed a quick host |
| The later | `audit.drill` | The drill, which emptied all servers before a restored site had recovered. The product lost nothing that it must keep (C8002) |
| | `page_is_accepted_for_a_site_that_is_cut_off_with_its_upper_node` | The product: a page changed its name just after it was raised, which voided an `accept` (O8004) |

## What was taken

| Bug | Outcome here |
| --- | --- |
| H7000, H6101, T7100, O2007, the rest of H2901, and the runs of short calls | Taken, with their tests |
| W6000, W6100, W6103 | Taken or mended anew. Their files say which |
| W7300, O7201 | Open there, and mended here. The second is [H8501](bugs/H8501-site-that-never-ran-holds-up-every-drain.md) |
| H7001, H7202 | 0.8.0 has them too. They are open, and now have marked tests |
| T6200 | 0.8.0 has the same receiver, so it is open here too |
| H7002, H7003, W6300, S7200 | They lie in code that 0.8.0 lacks: send jobs, sixteen transmissions, groups of carriers and offices |
| T6102 | It needs shared PRBs, and showed on none of 8 seeds without them |
| H1151, O855 | Their fixes rest on new features, and were left |

No looser test or kinder checker was taken. What they did for large sites, large servers and the start's messages is left for the work on speed.

Their check of the clients' record flagged one run of 60, `hard` 860007. It lost 27 blocks with a page, after both servers were wiped and the blocks' sites had rebooted. Every copy was destroyed, so that is no bug. The checker had looked only one second past each ACK.
