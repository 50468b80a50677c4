"""With `pool.ack_after: disk`, an ACK means that two disks have the block. With `memory`, a loss is named."""

from functools import partial

from harness import FaultTest, Pool, edit, now
from harness.growth import apply_stopped, stop_all, wanted

ON_DISK = {"pool.ack_after": "disk"}


class AckAfterDisk(FaultTest):
    def black_out(self, pool: Pool) -> None:
        pool.power_off(pool.upper)
        pool.allow_service(1)
        pool.power_off(*pool.nodes)
        pool.start()

    def expect_refusals(self, pool: Pool) -> None:
        before = pool.site.metric("refused_for_disk_total")
        pool.expect("refusals", lambda: pool.site.metric("refused_for_disk_total") > before + 50)

    def test_blackout_of_every_host_loses_nothing(self) -> None:
        pool = self.serving(Pool(settings=ON_DISK))
        self.black_out(pool)
        pool.judge(may_alarm=True)

    def test_blackout_with_acks_from_memory_names_what_it_loses(self) -> None:
        pool = self.serving(Pool())
        self.black_out(pool)
        pool.judge(may_alarm=True, named_loss_from=0)

    def test_failing_disk_of_one_of_two_holders_stops_acks_until_it_is_mended(self) -> None:
        pool = self.serving(Pool(servers=2, settings=ON_DISK))
        outages = []
        for server in pool.servers:
            server.host.fail_disk("/spool", syncs=True)
            failed = now()
            pool.expect("it says that it is sick", partial(server.metric, "disk_sick"))
            pool.expect("its writes fail", partial(server.metric, "spool_errors_total"))
            self.expect_refusals(pool)
            refusing = now()
            self.expect_refusals(pool)
            # A block that both disks had before, and whose ACK came too late, rightly gets another.
            records = pool.site.record.read()
            old = {(one.place, one.seq) for one in records if one.kind == "plan" and one.time < failed}
            acks = [one for one in records if one.kind == "pass" and (one.place, one.seq) not in old]
            self.assertEqual(acks, [])
            outages.append((server, refusing, now()))
            server.host.fail_disk()
            pool.expect_service()
        pool.judge()
        # A server records a block only once its disk has it, so this judges the old ones.
        pool.expect_two_holders()
        for server, start, end in outages:
            self.assertEqual(pool.holds_between(server, start, end), [], "no disk can have taken these")

    def test_site_leaves_a_server_whose_disk_is_slow(self) -> None:
        pool = self.serving(Pool(servers=3, settings=ON_DISK))
        slow = pool.servers[0]
        slow.host.fail_disk("/spool", sync_s=0.02)
        pool.expect("it says that it is sick", lambda: slow.metric("disk_sick") == 1)
        pool.expect_service()
        pool.judge()

    def test_server_with_a_failing_disk_names_the_error_and_is_not_ready(self) -> None:
        pool = self.serving(Pool(servers=3, settings=ON_DISK))
        server = pool.servers[0]
        server.host.fail_disk("/spool", syncs=True)
        pool.expect("it names the error", lambda: "Input/output error" in server.log())
        pool.expect("it is not ready", lambda: "its disk" in server.get("/readyz")[1])

    def test_drained_server_calls_no_sound_disk_sick(self) -> None:
        pool = self.serving(Pool(servers=3, settings=ON_DISK))
        server = pool.servers[0]
        pool.drain(server)
        last = server.metrics()

        # One that looks at its disk once a slot finds that each write takes a slot, and is sick after some.
        def has_four_quick_writes() -> bool:
            nonlocal last
            now = server.metrics()
            if (writes := now["spool_writes_total"] - last["spool_writes_total"]) < 4:
                return False
            seconds, last = now["spool_write_seconds_total"] - last["spool_write_seconds_total"], now
            return seconds < 0.0003 * writes

        pool.expect("its writes take well under a slot", has_four_quick_writes)
        pool.expect("its disk is well", lambda: server.metric("disk_sick") == 0)

    def test_servers_hold_no_delivered_block_after_a_clean_stop(self) -> None:
        pool = self.serving(Pool(servers=3, settings=ON_DISK))
        pool.quiet()
        pool.until("all is freed", lambda: not any(server.metric("held_blocks") for server in pool.servers))
        pool.stop(pool.site, pool.upper)
        for server in pool.servers:
            pool.stop(server)
        pool.start(*pool.servers)
        pool.until("all have begun", lambda: all(one.metric("disk_sick") == 0 for one in pool.servers))
        for server in pool.servers:
            self.assertEqual(server.metric("spool_restored_blocks_total"), 0)

    def test_stopped_apply_turns_acks_after_disk_on(self) -> None:
        pool = self.serving(Pool())
        file = wanted(pool)
        edit(file, "^pool:$", "pool:\n  ack_after: disk")
        refused = pool.command("apply", file, check=False)
        self.assertIn("pool.ack_after cannot change from memory to disk under load", refused.output)
        stop_all(pool)
        apply_stopped(pool, file)
        pool.start()
        pool.expect_service()
        self.black_out(pool)
        pool.judge(may_alarm=True)
