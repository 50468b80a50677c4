"""A site that starts again serves, whatever else is away (P31, P87, P90)."""

import signal

from harness import FaultTest, Pool


class SiteReturns(FaultTest):
    def test_site_is_added_again_while_two_servers_are_drained(self) -> None:
        pool = self.serving(Pool(servers=5, etcd=True))
        pool.drain(pool.site, *pool.servers[3:])
        pool.command("remove", pool.site)
        pool.until_map_is_read(pool.upper)
        pool.stop(pool.site)
        pool.allow(0.2)
        pool.command("add", pool.site)
        pool.start(pool.site)
        pool.expect_service()
        pool.judge()

    def test_site_is_killed_while_it_stops(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.cut_from_etcd(pool.site)
        # With blocks that are not safe yet, it lingers.
        pool.pause(pool.upper)
        pool.serve(10)
        pool.site.may_exit = True
        pool.site.send(signal.SIGTERM)
        pool.allow(0.05)
        pool.kill(pool.site)
        pool.resume(pool.upper)
        pool.start(pool.site)
        pool.expect_service()
        pool.judge()
