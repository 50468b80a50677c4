# H708: a drain waited for one heir, beside a healthy one

**Status:** mended

**Found by** a model that tested 0.7.0 on the real programs.

**How it showed.** The first heir was cut from etcd, and the drain had not ended after 60 s.

**Cause.** For a node that is sent away, only the first in the ring could ask.

**Fix.** Each next one steps in after 500 ms.

**Test.** `UpperFailover.TheNextNodeStepsInForADrainToo`.
