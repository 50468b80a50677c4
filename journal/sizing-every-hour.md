# Sizing for every hour

`size` played one hour, on the wrong guess that the most work and traffic in the mean need the largest pool. Two networks showed otherwise (V750): the answer refused 4.6% and 44% of the uplink in another hour.

Only the last of these options was built. The others were rejected by reasoning, and not measured.

| Option | Verdict |
| --- | --- |
| Give each carrier its own peak at once | Safe, but it gives away what pooling gains over a day |
| Pick more hours by better figures, such as the TDD slot's rate and each site's peak | Each limit needs a figure of its own, and the next one is missed again |
| Search in all 24 hours | 24 times the runs |
| Search in one, play the answer in the others, and search again with the one that fails worst | Chosen. It needs no model of what limits a pool |

An hour is skipped if another has at least its load on every carrier. It passes after eight runs that all hold, at half of the share of the limits that it is allowed. Otherwise it gets all the final runs. A run of several searched hours counts as the most strained of them, so the search itself is unchanged.

The margin is added to what the searched hours need. Another hour holds, but may have less to spare.
