# C1301: `package.outside` gave a file three seconds at true time

**Status:** mended

**Found by** a model that ran the test beside a busy machine.

**How it showed.** It failed three times of three at a load of 100 on 32 CPUs. In the one that was read, the run had ended with 15 blocks delivered.

**Cause.** The test was wrong. It allowed a busy host to break promise 5, and yet wanted the whole file within a run of fixed length. CI never plays that part, since each live test there has 2 CPUs.

**Fix.** The nodes are started by hand and run until the file has come. The same three kinds of node crash, and the same four promises are checked. `ranpool run --outside` is now played only in stretched time.

**Test.** `package.outside`.
