"""A page that was accepted stays away while the storage does not go back again."""

from harness import FaultTest, Pool


def reboot_site(pool: Pool) -> None:
    pool.drain(pool.site)
    pool.stop(pool.site)
    pool.site.host.lose_memory()
    pool.start(pool.site)
    pool.add(pool.site)
    pool.serve()


class AcceptedPage(FaultTest):
    def test_accepted_page_stays_away_when_servers_read_their_spools_again(self) -> None:
        pool = self.serving(Pool(etcd=True))
        upper = pool.upper
        backup = upper.ledgers.read_bytes()
        # The backup knows nothing of the site's second run, and some of that run's blocks are spooled.
        reboot_site(pool)
        pool.stop(upper)
        pool.serve()
        pool.until_spooled()
        pool.site.turn(load=0.3)
        pool.start(upper)
        reboot_site(pool)
        pool.drain(pool.site)
        pool.stop(upper)
        upper.ledgers.write_bytes(backup)
        pool.adopt()
        pool.start(upper)
        pool.add(pool.site)
        pool.serve()
        pool.until("the restore pages", lambda: upper.metric("ledgers_behind"))

        def is_accepted() -> bool:
            pool.command("accept", check=False)
            return pool.allow(0.1, lambda: not pool.pages())

        pool.until("the page is accepted", is_accepted)
        pool.until_synced()
        pool.stop(pool.site)
        pool.stop(upper, *pool.servers)
        pool.start()
        pool.serve()
        self.assertFalse(pool.allow(0.3, lambda: upper.metric("ledgers_behind")), "the page is back")
