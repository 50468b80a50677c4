# S551: one site's answer moves the pool's time

**Status:** mended

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** One pong moved every node a day ahead, for good.

**Cause.** Beyond 60 ms the later clock won, whoever had it. A starting node also believed its only set witness, and a lone voter could walk a server away in small steps.

**Fix.** Each step that a server or an upper node takes on its sites' word passes [one vote](../one-vote-on-time.md).

**Test.** `faults.one_sites_answer_moves_nobodys_time`, `protocol.Clocks/OneSitesWord.*` and `sim.Clocks.OneSiteThatIsFarAheadOfAllHostsMovesAndStopsNoOther`.

**Cost.** A site that alone kept a time ahead of all hosts stands still until the pool is there.
