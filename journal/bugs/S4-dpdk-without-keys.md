# S4: under DPDK, nodes go on a real wire with no `--keys`

**Status:** mended

**Found by** a model that tested 0.3.0's transports.

**How it showed.** `configure` put the master key in the folder that every host gets, and all nodes started with it at mode 644.

**Cause.** Exposure was judged by the IP address, which DPDK does not use.

**Fix.** Under DPDK a node that is started by hand needs private keys named with `--keys`, and `configure` writes none.

**Test.** `operate.Guards.UnderDpdkTheFolderHasNoKeysAndANodeNeedsThem`.

**Cost.** Such a pool needs new keys from `ranpool keygen`, since every host has had the master.
