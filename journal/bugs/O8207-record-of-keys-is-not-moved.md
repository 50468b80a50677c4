# O8207: the steps for moving a pool to etcd leave out the record of keys

**Status:** mended

**Found by** a model that read the code against etcd, libcurl and the C library, and then played what it found.

**How it showed.** By reading. A pool whose nodes then got new folders would have forgotten its revocations.

**Cause.** The table in `docs/deployment.md` lacked `withdrawn-keys.txt`.

**Fix.** The table has it.

**Test.** None, since only the manual changed.
