# The third copy

**Problem.** Two copies in one office survive one crash and nothing more. At 0.1.0 a 0.1 s power cut, with the upper node away, left 274,274 acknowledged
blocks undelivered: a few hundred were lost, and the rest waited behind them for ever. The scenarios in `tests/cases/sim-loss-*` show the kinds.

| Option | Verdict |
| --- | --- |
| Sync to disk before the ACK | not built. A sync takes 0.4 to several ms, and the deadline is 2 |
| A third server | not built. It shares the office's power |
| Send the decoded block back to the site | not built. It adds a fifth of the uplink's bytes to the other direction of the link, always |
| The spool alone | 0.1.0, and still the baseline `planted_bug: no_third_copy`. Simulated, `sim-loss-power-cut` delivers 25,055 of 33,135 acknowledged blocks, and `sim-loss-office-dies-at-once` 12,682 of 13,081 |
| The radio unit keeps the samples that it already has | chosen. Both deliver all, by decoding 747 and 12 blocks again |

## What must be kept

The first plan was the latest attempt of each transmission. It is not enough, for three reasons found by reading the decoder:

- A server that still holds a block from an attempt whose ACK was lost acknowledges the next attempt without decoding it. The samples that passed are then the older ones.
- A server that missed a transmission combines the ones that it has, and code blocks that passed under an earlier combination stay passed.
- A block in a long fade has no bound on its attempts, and they would fill the memory that it needs for the next.

So the site keeps twelve, and drops the oldest one that has been sent again. The shortcut is taken only for a block that has waited six times or fewer.
The second decoding tries every combination that a server could have used, the likeliest first, and keeps its progress between them. Having the verdict name
the attempts that it used would be exact, but it would ride on every block to save work that follows only a double fault.

The samples are copied into chained 1 kB pages with a last-in, first-out free list. A ring would need no lists, but one slow block would pin it, and it would cycle through
all 64 MB of a site's memory and never be in a cache. One flag for each attempt commits it, so the store is rebuilt by a scan after a crash at any instruction.

## How fast to recover

| Rule | Result in the fault search |
| --- | --- |
| 5% of the link, shared equally between servers | safe, but 6 of 5,000 schedules left a site without an ACK for over 100 ms, on a link that was mostly idle. Its memory was full, so it refused everything |
| A site asks for bytes in each slot, and admission treats them as its traffic | chosen. None in 1,200. It deleted the server's queue of records and its rate |

That was not enough under overload. A request for records ranked as a block that had never waited, which is last, and a busy server decoded one record at a time. So the drill lost 265 blocks to a site
that rebooted 2.4 s after a power cut. `sim-loss-slow-recovery`, simulated, three fresh seeds, from the servers' return to the site's reboot:

| Rule | Recovery takes | Blocks lost | Admitted slots late | Downlink blank, whole run |
| --- | --- | --- | --- | --- |
| 0.2.0 | over 2.4 s, when the site rebooted | 1,120 to 1,385 | 0 of 82,895 | 13 to 14% |
| first among its site's blocks, and eight at a time | 0.41 to 0.48 s | 0 | 0 of 88,556 | 17 to 18% |
| the same under admission without a lock, which keeps more for the downlink | 0.92 to 1.09 s | 0 | 0 of 71,564 | 8% |
| and the site's request moves by quarters, where it doubled and halved: chosen | 0.62 to 0.79 s | 0 | 0 of 70,987 | 8 to 9% |
| up by a half and down by an eighth | 0.95 to 0.98 s | 0 | 0 of 75,465 | 7 to 8% |
| quarters, once admission also served every site on the smallest servers (b7ad3f7; three other seeds) | 0.31 to 0.33 s | 0 | 0 of 92,780 | 20 to 22% |

Promise 5 does not suffer, since admission books the time and the jobs run behind all that has a deadline.

A failure to decode was counted by the message, so one `Undecodable` that came four times dropped the third copy. Now the number of the try rides from the `Recall` to the answer.
A grant of record bytes names its slot for the same reason, and an old chunk of soft state no longer displaces a newer one.

A share of the memory was first set aside for attempts that were planned and not yet received. With `kept_mb: 1` and 16-bit samples that was too little, and granted
attempts went unsent. The room for them is now worked out from the settings, and is on top of the stated memory.

## The application's sync

| Interface | Verdict |
| --- | --- |
| The application calls the pool, from its own thread, with each cursor | not built. It needs a lock or a queue, and a program that never calls would stall |
| The pool asks once a slot how many of its latest calls are not synced | chosen. It is one number, and the default of 0 is what programs for 0.1.0 promised |

## Cost

It costs the pool less than two runs differ by. On 0.6.0, sites of two carriers used 1.6 MB at the median and 5.1 MB at most. Without the third copy, the power-cut case delivers 25,055 of 33,135 acknowledged blocks.

## The exact rules in 0.7.0

While the upper layers are away, attempts are refused once `radio.kept_mb` or `pool.held_mb` is full, or 64 blocks above their user's mark. The last quarter of each is
for blocks at the mark, and each upper node has its own share of `held_mb`, as has each site while its upper node is there. With the copies of dead and draining servers, a server holds at most twice `held_mb`, 64 MB and what it restored from its spool.
No attempt is sent without its third copy. Where memory is short, or after 48 attempts, a block that has no ACK starts afresh: the site drops its samples, and the servers what they made of them.
They keep only the passed parts of a block that is decoded in parts. Once whole, it is sent to the site as its own third copy, and acknowledged at its next attempt.
