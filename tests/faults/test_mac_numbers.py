"""A MAC that gives blocks up, or numbers them wrongly."""

from harness import FaultTest, Pool, now


class MacNumbers(FaultTest):
    def test_mac_gives_blocks_up(self) -> None:
        pool = self.serving(Pool())
        pool.site.turn(gives_up_after=2, fades=0.5)
        pool.until("blocks fail twice", lambda: pool.site.count("gave_up") >= 20)
        pool.site.turn(leave=0.02)
        pool.expect("UEs can leave", lambda: pool.site.count("left") >= 8)
        pool.expect_service()
        pool.judge()

    def test_mac_uses_numbers_again(self) -> None:
        pool = self.serving(Pool())
        pool.quiet()
        since = now()
        pool.site.turn(load=0.3, seq_behind=3)
        pool.expect("each PDU is answered", lambda: pool.site.count("pass", "error", since=since) >= 20)
        pool.site.turn(seq_behind=0)
        pool.expect_service()
        pool.judge()
