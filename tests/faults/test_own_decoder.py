"""A server's own decoder may be dead or slow, and costs only retransmissions (P49, P60)."""

from harness import FaultTest, Pool, now


class OwnDecoder(FaultTest):
    def test_owners_decoder_dies(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(fades=0)
        for server in pool.servers:
            server.use_own_decoder()
        pool.start()
        pool.serve(200)
        max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total")).break_decoder()
        since = now()
        pool.until("blocks fail", lambda: pool.site.count("fail", since=since) > 0)

        def mostly_passes() -> bool:
            outcomes = [record.kind for record in pool.site.records("pass", "fail", since=since)]
            return len(outcomes) > 400 and outcomes[-400:].count("pass") > 200

        pool.expect("most transmissions pass again", mostly_passes)
        pool.judge()

    def test_owners_decoder_dies_on_blocks_in_parts(self) -> None:
        pool = self.use(Pool(settings={"carrier.prbs": 273}))
        pool.site.turn(prbs=200, mcs=20, load=0.02, processes=1, snr_db=30, fades=0)
        for server in pool.servers:
            server.use_own_decoder(slow_us=100)
        pool.start()
        pool.serve(15)
        max(pool.servers, key=lambda server: server.metric("code_blocks_decoded_total")).break_decoder()
        since = now()

        def outcomes() -> list[str]:
            return [record.kind for record in pool.site.records("pass", "fail", since=since)]

        # Only the first count, since a stall may move the site sooner or later.
        pool.until("the site goes on", lambda: len(outcomes()) >= 500)
        self.assertGreater(outcomes()[:500].count("pass"), 10, "the site stays with the dead decoder")
        pool.judge()

    def test_wide_blocks_on_a_slow_decoder(self) -> None:
        pool = self.use(Pool(servers=2, settings={"carrier.prbs": 273, "carrier.users": 1}))
        pool.site.turn(prbs=273, mcs=27, snr_db=40, processes=1, load=0.05, fades=0)
        pool.upper.turn(downlink=0)
        for server in pool.servers:
            server.use_own_decoder(slow_us=125)
        pool.start()
        pool.expect("a block passes, or the MAC is told why not", lambda: pool.site.count("pass", "error"))
