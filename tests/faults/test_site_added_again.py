"""A removed site that keeps running gets only places that nobody is still ending."""

from harness import FaultTest, Pool, now

PLACES = 4


def remove_site(pool: Pool) -> None:
    pool.drain(pool.site)
    since = now()
    pool.command("remove", pool.site)
    pool.until("its users end", lambda: pool.upper.count("end", since=since) >= PLACES)
    pool.until_synced()


def remove_and_add_unplugged_site(pool: Pool) -> None:
    pool.drain(pool.site)
    pool.unplug(pool.site)
    since = now()
    pool.command("remove", pool.site)
    pool.allow(0.3, lambda: pool.upper.count("end", since=since) >= PLACES)
    pool.until_synced()
    pool.add(pool.site)
    pool.until_map_is_read(pool.upper)


def restart_upper(pool: Pool) -> None:
    """It may end the removed site's empty places again."""
    pool.stop(pool.upper)
    since = now()
    pool.start(pool.upper)
    pool.until_map_is_read(pool.upper)
    pool.allow(0.2, lambda: pool.upper.count("end", since=since) >= PLACES)


class SiteAddedAgain(FaultTest):
    def test_site_is_added_during_a_slow_sync(self) -> None:
        pool = self.serving(Pool(etcd=True))
        remove_site(pool)
        pool.upper.knobs["sync_slots"] = 0
        restart_upper(pool)
        pool.command("add", pool.site, check=False)
        pool.allow_service(0.2)
        pool.upper.turn(sync_slots=4)
        pool.add(pool.site)
        pool.expect_service(200)
        pool.judge()

    def test_site_is_added_while_its_orphans_wait_for_servers(self) -> None:
        pool = self.serving(Pool(servers=5, etcd=True))
        remove_site(pool)
        pool.drain(*pool.servers[3:])
        restart_upper(pool)
        pool.command("add", pool.site, check=False)
        pool.allow_service(0.2)
        pool.add(pool.site, *pool.servers[3:])
        pool.until_map_is_read(*pool.nodes)
        pool.expect_service(200)
        pool.judge()

    def test_site_whose_users_come_and_go_is_added_again(self) -> None:
        pool = self.serving(Pool(servers=5, etcd=True, settings={"carrier.users": 16}))
        pool.site.turn(leave=0.01, load=0.15)
        pool.upper.turn(sync_slots=200)
        pool.drain(*pool.servers[3:])
        pool.drain(pool.site)
        pool.command("remove", pool.site)
        pool.allow(0.3)
        pool.add(pool.site)
        pool.allow_service(0.1)
        pool.add(*pool.servers[3:])
        pool.until_map_is_read(*pool.nodes)
        pool.expect_service(300)
        pool.judge()

    def start_a_dead_site_again_beside_restarted_servers(self, have_store: bool) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.kill(pool.site)
        pool.command("remove", pool.site, "--force")
        pool.until("its users end", lambda: pool.upper.count("end") >= PLACES)
        pool.until_synced()
        pool.add(pool.site)
        pool.kill(pool.upper, *pool.servers)
        heal = pool.cut_from_etcd(*([] if have_store else pool.servers))
        since = now()
        pool.start(pool.site, *pool.servers)
        pool.allow_service(0.4, 1)
        self.assertEqual(pool.site.count("pass", since=since), 0)
        pool.start(pool.upper)
        pool.expect_service()
        heal()
        pool.judge()

    def test_site_is_added_again_and_only_the_store_knows_that_its_users_ended(self) -> None:
        self.start_a_dead_site_again_beside_restarted_servers(have_store=True)

    def test_site_is_added_again_and_no_server_can_learn_that_its_users_ended(self) -> None:
        self.start_a_dead_site_again_beside_restarted_servers(have_store=False)

    def test_site_misses_its_removal(self) -> None:
        pool = self.serving(Pool(etcd=True))
        remove_and_add_unplugged_site(pool)
        pool.kill(pool.upper)
        pool.plug(pool.site)
        pool.until_map_is_read(pool.site)
        pool.allow_service(0.2)
        pool.start(pool.upper)
        pool.expect_service()
        pool.judge()

    def test_site_with_silent_ues_misses_its_removal(self) -> None:
        pool = self.use(Pool(etcd=True))
        pool.site.turn(sending=0b1)
        pool.start()
        pool.serve(20)
        remove_and_add_unplugged_site(pool)
        restart_upper(pool)
        pool.site.turn(sending=-1)
        pool.plug(pool.site)
        pool.expect_service(200)
        pool.judge()
