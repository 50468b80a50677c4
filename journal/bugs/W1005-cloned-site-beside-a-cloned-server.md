# W1005: a block comes after a settled end beside two clones

**Status:** mended

**Found by** the search, at `ledger` seed 81096109.

**How it showed.** One of two servers runs on two hosts, and a site is replaced from a copy of its state that is 49 ms old. A block then comes as recovered after its user's settled end. None is lost. Of seeds 1 to 334 of that schedule, 15 show it on 95e5da3e, and none on 68cbbff3.

**Cause.** A Leave settles a user's end though the upper node has another run's copies beyond it. A debugger showed these steps in the upper node.

| At ms | What happens |
| --- | --- |
| 31 | The server is replaced. The site's mark stays at block 7 from then on, though block 8 gets an ACK |
| 46 to 67 | The other server relays blocks 7 to 14, which wait for a mark |
| 82 | The site's clone claims the user, and would begin at block 9. No mark is beyond that, so `Places::claim` lets it. The waiting copies only start the 20 ms of `kRivalPatience` |
| 90 | `Alarm::judge` settles the first run. Only an orphan's copies would hold that up, and this user is claimed |
| 90.5 | The clone releases the user at block 8. `SiteLink::has_last_word` holds, so the end is settled. `Stream::end` then hands over the seven waiting copies |

On 68cbbff3 the site's marks go on after the server's replacement, so the clone is disowned at once. `has_last_word` was the same there. The marks probably stop because of 19775868, the partial fix of [W415](W415-replaced-nodes-that-cannot-learn-it.md), by which the site takes no ACK from the server's old host. That was not bisected.

**Fix.** A Leave is no last word while another run's copies wait beyond where the present run began. The user then ends as an orphan, after them. Copies that only a cut-off server has are left to W415.

**Test.** `faults.settled_end_is_final_beside_a_cloned_site_and_a_cloned_server` replays `tests/search/open/cloned-site-beside-a-cloned-server.yaml`.
