"""No outage or fade costs a MAC a block or its service, in whatever order it resends."""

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

    def test_mac_resends_by_harq_process_after_fades_have_filled_the_third_copy(self) -> None:
        pool = self.use(Pool(settings={"radio.kept_mb": 1, "carrier.prbs": 106}))
        pool.site.turn(resends_by_process=1, load=1, prbs=24)
        pool.start()
        pool.serve()
        for _ in range(8):
            pool.site.turn(fades=0.9)
            pool.allow(0.1)
            pool.site.turn(fades=0)
            pool.expect_service(100)
        pool.judge()
