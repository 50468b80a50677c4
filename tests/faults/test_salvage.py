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
