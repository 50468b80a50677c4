# L39: drained servers that reboot without the map serve again

**Status:** mended

**Found by** a model, on real processes (`drained_servers_reboot`).

**How it showed.** They were removed while they held blocks, and 211 to 273 were lost.

**Cause.** A view counted a drained server as in.

**Fix.** A drained server is in no view, and peers send it no copy.

**Test.** `custody.Rolls.ADrainedServerThatHasNoMapGetsNoWork`.

**Cost.** A drained server is no last resort, and after `add` is of use only once the upper node has read the map.
