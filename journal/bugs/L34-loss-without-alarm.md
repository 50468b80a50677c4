# L34: a power cut loses blocks in gaps with no log line, metric or alert

**Status:** mended

**Found by** a model that checked its own record of 0.3.0 against the promises.

**How it showed.** 70 to 98 acknowledged blocks were lost in gaps, and both loss counters stayed 0.

**Cause.** Whether a site's users were known to have sent anything was settled at its Join, before the servers had answered.

**Fix.** A block that a server holds counts as a trace of the present users. So does the reboot of a site that has had any.

**Test.** `faults.power_fails_under_users_that_the_upper_node_never_heard`.

**Cost.** The reboot of an idle site, with two failure domains harmed, also raises the alarm.
