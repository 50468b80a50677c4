"""A site keeps the samples of each acknowledged block until the application has synced it."""

from harness import FaultTest, Node, Pool, edit, now


def pause_servers_over_a_hole(pool: Pool) -> bool:
    """Whether a UE then has an acknowledged block above one that is still to be sent again."""
    pool.resume(*pool.servers)
    pool.serve(20)
    pool.pause(*pool.servers)
    pool.allow(0.02)
    acks = pool.site.records("pass")
    return any(ack.place == place and ack.seq > seq for place, seq in pool.site.open_blocks() for ack in acks)


def is_full(server: Node) -> bool:
    return server.metric("held_bytes") >= 0.75 * server.metric("held_limit_bytes") > 0


def narrow_carriers(pool: Pool) -> None:
    for folder in pool.folders():
        for file in {"pool.yaml", "scenario.yaml"} & {path.name for path in folder.iterdir()}:
            edit(folder / file, "prbs: 51$", "prbs: 24")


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

    def test_last_server_decodes_the_last_copies(self) -> None:
        pool = self.serving(Pool(etcd=True))
        pool.leave_blocks_waiting()
        first, second, _ = sorted(pool.servers, key=lambda server: -server.metric("held_blocks"))
        pool.destroy(first, second)
        pool.command("remove", first, "--force")
        pool.start(pool.upper)
        pool.expect("every acknowledged block comes", lambda: not pool.ledger().missing())
        pool.start(second)
        pool.site.turn(load=0.3)
        pool.expect_service()
        pool.judge()

    def test_full_backlog_is_secured_beside_new_blocks(self) -> None:
        pool = self.serving(Pool(etcd=True, settings={"pool.held_mb": 0.5}))
        pool.power_off(pool.upper)
        pool.until("the servers are full", lambda: any(map(is_full, pool.servers)))
        backlog = len(pool.ledger().missing())
        pool.destroy(*pool.servers)
        pool.start(*pool.servers)
        pool.allow(1, lambda: sum(node.metric("held_blocks") for node in pool.servers) > 2 * backlog)
        pool.allow(0.3)
        pool.power_off(pool.site)
        pool.start()
        pool.judge(may_alarm=True)

    def test_site_restarts_beside_the_last_server(self) -> None:
        pool = self.serving(Pool())
        pool.leave_blocks_waiting()
        first, second, _ = sorted(pool.servers, key=lambda server: -server.metric("held_blocks"))
        pool.destroy(first, second)
        pool.kill(pool.site)
        pool.start(pool.site, pool.upper)
        pool.expect("every acknowledged block comes", lambda: not pool.ledger().missing())
        pool.judge(may_alarm=True)

    def test_mac_changes_the_mcs_of_open_blocks_at_a_restart(self) -> None:
        pool = self.serving(Pool())
        site = pool.site
        site.turn(faded=1, processes=1)
        pool.until("the UE is in its fade", site.has_turned)
        since = now()
        pool.until("it fails", lambda: sum(r.place == 0 for r in site.records("fail", since=since)) > 8)
        pool.kill(site)
        site.turn(faded=0, breaks_mcs=4)
        pool.start(site)
        pool.expect("the MAC is told", lambda: "a block keeps its rb_size and mcs_index" in site.log())
        pool.expect_service()
        pool.judge()

    def test_carrier_is_narrowed_while_its_site_has_the_last_copies(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(prbs=12, load=0.8)
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.destroy(*pool.servers)
        pool.stop(pool.site)
        narrow_carriers(pool)
        pool.site.turn(prbs=3, load=0.3)
        pool.start()
        pool.expect_service()
        pool.judge(may_alarm=True)

    def test_carrier_is_narrowed_below_a_block_that_later_ones_wait_for(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(prbs=30, fades=0.4, load=0.6)
        pool.start()
        pool.until("a UE has a hole", lambda: pause_servers_over_a_hole(pool))
        pool.kill(*pool.nodes)
        narrow_carriers(pool)
        pool.site.turn(prbs=3, fades=0, load=0)
        pool.start()
        pool.judge(may_alarm=True)

    def test_carrier_of_the_rigs_site_is_narrowed_below_its_open_blocks(self) -> None:
        traffic = {"traffic.uplink_load": 0.5, "traffic.small_share": 0}
        pool = self.use(Pool(rig=["site", "upper"], etcd=True, settings=traffic))
        pool.start()
        pool.until("blocks come", lambda: pool.upper.metric("delivered_total") > 20)
        pool.stop(*pool.servers)
        missed = pool.site.metric("refused_for_no_answer_total")
        pool.until(
            "blocks are left open", lambda: pool.site.metric("refused_for_no_answer_total") > missed + 100
        )
        pool.stop(*pool.running())
        narrow_carriers(pool)
        pool.start()
        pool.expect("they are given up", lambda: pool.upper.metric("given_up_blocks_total"))
        self.assertEqual(pool.command("drain", pool.site, "--wait", 60, check=False).status, 0)
        self.assertEqual(pool.upper.metric("lost_blocks_total"), 0)

    def test_last_copies_meet_weak_decoders(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(snr_db=5, prbs=10, fades=0)
        pool.start()
        pool.serve()
        pool.leave_blocks_waiting()
        pool.destroy(*pool.servers)
        for server in pool.servers:
            edit(server.folder / "pool.yaml", "max_iterations: 8", "max_iterations: 1")
        since = now()
        pool.start()
        pool.allow(0.4, lambda: pool.upper.count("gap", since=since))
        pool.destroy(*pool.servers)
        pool.start()
        pool.judge()

    def test_last_copies_have_redundancy_versions_in_another_order(self) -> None:
        pool = self.use(Pool())
        pool.site.turn(mcs=9, snr_db=30, fades=0, load=0.1)
        pool.start()
        pool.serve()
        pool.power_off(pool.upper)
        pool.site.turn(counts_rv_up=1, snr_db=0)
        pool.allow(0.3)
        pool.site.turn(snr_db=30)
        pool.quiet()
        pool.destroy(*pool.servers)
        pool.start()
        pool.judge()

    def test_ack_comes_after_a_long_fade(self) -> None:
        pool = self.use(Pool(servers=4))
        first, others = pool.servers[:2], pool.servers[2:]
        pool.site.turn(load=1, processes=8, fades=0)
        join_others = pool.cut([pool.site], others)
        pool.start()
        pool.serve()
        pool.power_off(pool.upper)
        # The first pair decodes some blocks, whose ACKs the site does not hear. They then fail at the others.
        join_first = pool.cut(first, [pool.site], one_way=True)
        pool.site.turn(fades=1, load=0)
        pool.until("the UEs fade", pool.site.has_turned)
        since, blocks = now(), len(pool.site.open_blocks())
        join_others()
        pool.until("each fails often", lambda: pool.site.count("fail", since=since) > 15 * blocks)
        join_first()
        pool.kill(*others)
        pool.allow(0.1, pool.site.has_sent_all)
        pool.site.turn(fades=0)
        pool.quiet()
        pool.destroy(*pool.servers)
        pool.start()
        pool.judge()

    def return_before_the_store_and_the_upper_node(self, first_server: int) -> None:
        pool = self.serving(Pool(servers=2 + max(first_server, 1), etcd=True))
        pool.quiet()
        pool.until_synced()
        pool.allow(0.02)
        pool.power_off(pool.upper)
        synced = pool.site.count("pass")
        pool.site.turn(load=0.3)
        pool.serve()
        heal = pool.cut_from_etcd(*pool.nodes)
        pool.destroy(*pool.servers)
        back = pool.servers[first_server:]
        pool.start(*back)
        pool.expect(
            "two servers hold each block again",
            lambda: sum(one.metric("held_blocks") for one in back) >= 2 * (pool.site.count("pass") - synced),
        )
        pool.power_off(pool.site)
        heal()
        pool.start()
        pool.judge(may_alarm=True)

    def test_servers_that_return_before_the_store_take_the_third_copies(self) -> None:
        self.return_before_the_store_and_the_upper_node(0)

    def test_other_servers_that_return_before_the_store_take_the_third_copies(self) -> None:
        self.return_before_the_store_and_the_upper_node(2)

    def test_faded_ues_fill_a_small_third_copy(self) -> None:
        pool = self.use(Pool(settings={"radio.kept_mb": 1, "carrier.users": 8}))
        pool.site.turn(prbs=48, mcs=20, snr_db=30, fades=0, processes=1)
        pool.start()
        pool.serve()
        pool.site.turn(faded=-1, load=1)
        pool.allow(0.3, lambda: pool.site.metric("attempts_not_kept_total"))
        pool.power_off(pool.upper)
        pool.site.turn(faded=0)
        pool.allow_service(0.1)
        pool.destroy(*pool.servers)
        pool.start()
        pool.judge()
