# H7003: the search of a third copy holds up its page

**Status:** mended

**Found by** a model's reading.

**How it showed.** A server said that a record does not decode only after it had tried every combination twice. Sixteen transmissions have 65,535, and 4 billion if each was sent three times. Meanwhile the block's user waited with no page, and no other server, whose decoder might pass it, was asked.

**Fix.** After 1,024 tries, which cover all combinations without gaps twice, the server answers each recall with `Undecodable` and tries on. So the site pages and asks the others. Such a search ends once its site has not asked for two seconds a server, since the block may have come from another.

**Not chosen:** to end the search there. A block that only an unlikely combination decodes would never come.

**Tests.** `server.LongSearch.*`, which both fail without the fix.
