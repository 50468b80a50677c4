"""After `ranpool salvage`, a server delivers the dead one's spool (P56)."""

from harness import PROGRAM, FaultTest, Pool
from harness.tools import REFUSED


class Salvage(FaultTest):
    def test_salvage_refuses_a_place_that_the_server_does_not_read(self) -> None:
        pool = Pool(servers=4, etcd=True)
        dead, (heir, other) = pool.servers[:2], pool.servers[2:]
        heir.options = ["--spool", heir.host.small_disk("fast", 64)]
        self.serving(pool)
        pool.drain(heir, other)
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, *dead)
        pool.add(heir, other)
        pool.stop(heir)
        salvage = PROGRAM, "salvage", heir.folder, heir.index, "--from", dead[0].spool / dead[0].name
        mistakes: list[list[str]] = [[], [f"--spool={heir.host.disk}"]]
        for wrong in mistakes:
            ran = heir.host.run(*salvage, *wrong, check=False)
            self.assertEqual(ran.status, REFUSED, ran.output)
            self.assertIn(f"give --spool {heir.options[1]}", ran.output)
        heir.host.run(*salvage, *heir.options)
        pool.start(heir)
        pool.until("it answers", heir.metrics)
        pool.command("remove", *dead, "--force")
        pool.start(pool.upper, pool.site)
        pool.judge(may_alarm=True, may_be_late=True)

    def test_salvage_refuses_a_drained_server_and_the_pool_waits_for_it_once_it_is_added(self) -> None:
        pool = self.serving(Pool(servers=5, etcd=True))
        dead, (heir, *others) = pool.servers[:2], pool.servers[2:]
        pool.drain(heir, *others)
        pool.stop(heir)
        # So it learns of the ACKs, and can name their blocks as lost.
        pool.cut([pool.upper], dead)
        pool.serve()
        pool.until_spooled()
        pool.power_off(pool.site, *dead)
        pool.add(*others)
        pool.start(pool.site)
        salvage = PROGRAM, "salvage", heir.folder, heir.index, "--from", dead[0].spool / dead[0].name
        ran = heir.host.run(*salvage, check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn(f"pool add DIR {heir}", ran.output)
        pool.add(heir)
        heir.host.run(*salvage)
        pool.command("remove", *dead, "--force")
        pool.until("the site's reboot is judged", pool.pages)
        # The heir stands for one that takes long to read its spool.
        pool.allow(0.5)
        pool.start(heir)
        pool.judge(may_alarm=True)
        self.assertEqual(pool.upper.metric("lost_blocks_total"), 0)

    def test_salvage_refuses_a_spare_that_has_not_joined(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        dead, spare = pool.servers[0], pool.servers[3]
        pool.leave_blocks_waiting()
        pool.power_off(dead)
        salvage = PROGRAM, "salvage", spare.folder, spare.index, "--from", dead.spool / dead.name
        ran = spare.host.run(*salvage, check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)
        self.assertIn(f"pool add DIR {spare}", ran.output)
