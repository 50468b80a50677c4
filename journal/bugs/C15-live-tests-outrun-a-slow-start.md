# C15: live tests went on before their nodes had started

**Status:** mended

**Found by** a model that reviewed 0.6.0 on a loaded machine.

**How it showed.** `audit.drill`, three `clock_steps`, `operate.PrometheusTest.Scrapes…` and `operate.PollingShards` failed, and passed when played again.

**Cause.** Each acted by the clock, and took a process's start to be instant. A node that restarts lowers its priority until it is up, to spare the survivors, so it gets a tenth of the CPU that each of its neighbours does. Each test was played on two CPUs beside busy loops.

| test | loops | what happened |
| --- | --- | --- |
| `audit.drill` | 5 | Four plays of five failed. In the one that was traced, a site came back 41 ms of air time after its start. The next episode then took its state, which had the last copies that the first episode had left |
| `clock_steps.spike_and_restart` | 14 | A server came up after the clock's step, and so never logged it. The other two that had failed were not named, and did not fail here |
| `PrometheusTest.Scrapes…` | 14 | Prometheus ran at nice 19, and the test took 102 s of its 120. It did not fail here |
| `PollingShards`, under ThreadSanitizer | 6 | A polling server needs seconds of CPU to start. It came up after the traffic had ended, so nothing was acknowledged |

**Fix.** No limit, seed or workload changed.

- The drill waits until each restarted node is up, and then rests for 0.3 of an episode. On a quiet host that ends within the episode.
- `clock_steps` waits until each node is up, and counts a start's time beyond 0.3 s as a stall. Its measured window begins when the first metrics have been read.
- Prometheus starts before the pool, at normal priority, and is then told what to scrape.
- `PollingShards` sets its pool up again with twice the notice until all nodes are up before the traffic. It also waits for the restarted server.
- Three tests that allow no late slot stretch time three times as much under ThreadSanitizer: `Scrapes…`, and `launch.RunTest.KeepsThePromises…` and `DamagedAndMisrouted…`. At a load average of 60 they failed 6 plays of 9, and then none of 10. The first two fell behind at the same burst of large blocks, for want of CPU.

**Test.** Those, beside the same loops. The drill passed seven plays of seven, the other tests passed one play each, and Prometheus's took 37 s.

**Cost.** About 50 s more for each of those three under ThreadSanitizer, and otherwise none on a quiet host.

**Left.** The drill's traffic ends at a set time, so on a loaded host its last episodes may have none. Other tests of pools started by hand still give their nodes 3 s to start.
