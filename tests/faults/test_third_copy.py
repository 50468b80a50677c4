"""A site keeps the samples of each acknowledged block until the application has synced it."""

from harness import FaultTest, Pool


def pause_servers_over_a_hole(pool: Pool) -> bool:
    """Whether a UE then has an acknowledged block above one that is still to be sent again."""
    pool.resume(*pool.servers)
    pool.serve(20)
    pool.pause(*pool.servers)
    pool.allow(0.02)
    acks = pool.site.records("pass")
    return any(ack.place == place and ack.seq > seq for place, seq in pool.site.open_blocks() for ack in acks)


class ThirdCopy(FaultTest):
    def test_site_program_restarts_with_the_last_copies(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.upper)
        pool.site.turn(fades=0.4, load=0.6, keeps_ues=0)
        pool.until("a UE has a hole", lambda: pause_servers_over_a_hole(pool))
        pool.destroy(*pool.servers)
        pool.kill(pool.site)
        pool.site.turn(fades=0)
        pool.start(pool.site)
        pool.until("the site runs", pool.site.metrics)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)
