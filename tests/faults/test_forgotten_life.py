"""A site that has forgotten its lives is served, though it cannot reach the one server that remembers."""

from harness import FaultTest, Pool


class ForgottenLife(FaultTest):
    def play(self, *, is_cut: bool) -> None:
        pool = self.serving(Pool(servers=2))
        near, far = pool.servers
        # Quick restarts take its life ahead of the one that the clock would give.
        for _ in range(20):
            pool.kill(pool.site)
            pool.start()
            pool.until("the site runs", pool.site.metrics)
        pool.serve()
        pool.stop(pool.site)
        pool.stop(near, pool.upper)
        pool.start(near, pool.upper)
        pool.allow(0.05)
        pool.destroy(pool.site)
        if is_cut:
            pool.cut([pool.site], [far])
        pool.start()
        pool.promise_patience_s = 10
        pool.expect_service()
        pool.judge()

    def test_wiped_site_is_cut_from_the_server_that_remembers(self) -> None:
        self.play(is_cut=True)

    def test_wiped_site_reaches_the_server_that_remembers(self) -> None:
        self.play(is_cut=False)
