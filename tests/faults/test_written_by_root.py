"""What root writes with a strict umask can be read by nodes that run as a user of their own."""

import os
import shutil

from harness import PROGRAM, FaultTest, Pool, run
from harness.growth import wanted
from harness.system import ROOT

NOBODY = 65534
AS_NOBODY = ("setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups")
UMASK = 0o077


def as_nobody(pool: Pool) -> Pool:
    """The servers, from a copy of the program that this user can reach."""
    program = shutil.copy(PROGRAM, ROOT / "program")
    for server in pool.servers:
        server.other_command = [program, *server.command()[1:]]
        server.wrapper = [*AS_NOBODY, "--pdeathsig=KILL"]
    for path in [ROOT, *ROOT.rglob("*")]:
        os.chown(path, NOBODY, NOBODY)
    return pool


class WrittenByRoot(FaultTest):
    def setUp(self) -> None:
        if run(*AS_NOBODY, "true", check=False).status != 0:
            self.skipTest("only root can be two users")
        super().setUp()

    def test_servers_restart_after_root_has_applied_a_change(self) -> None:
        pool = self.use(as_nobody(Pool(one_host=True)))
        run(PROGRAM, "pool", "apply", pool.folder, wanted(pool, "roof,a,38"), umask=UMASK)
        run(PROGRAM, "keygen", "--out", ROOT / "keys", "--sites", 2, umask=UMASK)
        for file in pool.folder / "applied.json", ROOT / "keys" / "site-1":
            run(*AS_NOBODY, "test", "-r", file)
        # As 0.7.0 left it.
        os.chown(pool.folder / "applied.json", 0, 0)
        os.chmod(pool.folder / "applied.json", 0o600)
        pool.start()
        pool.expect_service()

    def test_blocks_that_root_has_salvaged_are_delivered(self) -> None:
        pool = self.serving(as_nobody(Pool(servers=4, etcd=True)))
        dead, (heir, other) = pool.servers[:2], pool.servers[2:]
        pool.drain(heir, other)
        pool.leave_blocks_waiting()
        pool.power_off(pool.site, *dead)
        pool.add(heir, other)
        pool.stop(heir)
        heir.host.run(
            PROGRAM, "salvage", heir.folder, heir.index, "--from", dead[0].spool / dead[0].name, umask=UMASK
        )
        pool.start(heir)
        pool.until("it answers", heir.metrics)
        pool.command("remove", *dead, "--force")
        pool.start(pool.upper, pool.site)
        pool.judge(may_alarm=True, may_be_late=True)
