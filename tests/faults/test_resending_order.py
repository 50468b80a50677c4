"""An outage makes the site give up no block, in whatever order its MAC resends them."""

from harness import FaultTest, Pool


class ResendingOrder(FaultTest):
    def test_mac_resends_by_harq_process_through_an_outage(self) -> None:
        pool = self.use(Pool(servers=2))
        pool.site.turn(resends_by_process=1, sending=0b1, load=1, processes=4, fades=0.3)
        pool.start()
        for _ in range(6):
            pool.serve()
            pool.kill(pool.servers[1])
            pool.allow(0.2)
            self.assertEqual(pool.site.count("error"), 0, "a retransmission is turned away")
            pool.start()
            pool.serve()
            self.assertEqual(pool.upper.count("given_up", "gap"), 0, "a block that is resent is given up")
        pool.judge()
