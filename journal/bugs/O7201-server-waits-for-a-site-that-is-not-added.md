# O7201: a server that restarts before a new site is added is not ready

**Status:** open

**Found by** a model, while it built [the growth of a pool](../growth-of-a-pool.md). It has no test.

**How it shows.** `ranpool pool apply` declares a new site, and a server restarts before `ranpool pool add` is given for that site. The server's `/readyz` then fails until the site is admitted. It names the site, and serves the others, but a rolling restart that waits for it stands still.

**To avoid it,** add and start a new site before you restart a server.
