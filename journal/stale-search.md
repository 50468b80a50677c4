# Searching for stale knowledge

**Problem.** 0.3.0 lost acknowledged blocks to a stale pool map, and to a replay that met a wrong clock, and aired slots twice. The search met none of it: no event changed the map,
all simulated nodes shared one set of duties, and replays, clock steps and reboots were drawn apart.

## The map in the simulator

| Option | Verdict |
| --- | --- |
| Events set each node's duties | not built. The follower, where versions are compared and drains reported, would stay untested |
| The live follower on a modelled store | chosen. Its logic has no thread or clock. Six faults were played both ways on 0.3.0's proof, below |
| The same events in `ranpool run` | not built. There one follower serves all nodes, so none can be stale. `tests/cases/stale-map.sh` starts nodes by hand |

| Case | Lost in the simulator | Violations of promise 2 by hand |
| --- | --- | --- |
| `stale-readded` | 2,063 | 2,005 |
| `stale-replaced` | 2,058 | 2,010 |
| `site-paused` | 1,599 | 1,619 |
| `site-cut` | 1,642 | 1,785 |
| `spares`, `removed` | none; 256 users get a false gap | none; the upper node exits with 1 |

The simulator keeps the operator honest, and the draw does not have to: a forced removal kills the node, and one that is out does not start. Otherwise shrinking, which takes events away,
would turn a true schedule into one where the operator lies. A read takes no time, so one that is overtaken by a change is played only as a copy that lags.

## What is drawn

Each of these losses needs five or six events in the right order on the right nodes, so independent draws were not tried. The kind `stale` tells stories with random times, and leaves steps out.
On 0.3.0's rules, `ranpool search --kinds stale --schedules 400` found these. The causes are model-labelled, from the shrunken schedules.

| Loss | Schedules of 400 | First seed |
| --- | --- | --- |
| A slot is aired twice | 40 | 5 |
| A replay and a slow clock at the upper node | 10 | 22 |
| A false gap | 7 | 26 |
| A site is added again, unknown to its upper node | 11 | 28 |
| A server is added again, unknown to the upper node | 18 | 32 |

Two more failed by a mistake of the draw: it made one of two servers a spare, which `configure` refuses.

## A false gap

The checker passes any gap that covers no acknowledged block, so a pool that cried loss at every reboot would have passed. The verdict now works out, from the faults as they happened and the
map's versions, whether the pool could have been sure. It asks for 40 ms of peace before the site goes, since a pool that has never been whole can vouch for nothing.
