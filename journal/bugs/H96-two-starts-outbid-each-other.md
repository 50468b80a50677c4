# H96: a replaced server that cannot reach the store outbids its replacement for ever

**Status:** mended before any release had it

**Found by** a model that ported the fault tests of replaced nodes, on real processes.

**How it showed.** A server was replaced while its rack was cut off. The rack returned, and its other server still sent to the old host. Each of the two starts raised its life about 90 times in 4 s, and the old one never stopped.

**Cause.** Only the store told a node that it was retired, and the store's answers went to the host that now had the address.

**Fix.** A `Superseded` names one of the node's retired folders, in turn. A server's or an upper node's word retires the node, as the store's does.

**Test.** `faults.replaced_server_returns_with_its_rack`, and `incarnations.Server.IsToldThatItsFolderIsRetiredByTheOfficeAlone`.

**Cost.** 8 bytes in that message. With no shared store nobody knows, and the two go on until one host loses the address.
