"""The default map, which is a file in the pool's folder."""

import os

from harness import PROGRAM, FaultTest, Pool, run

NOBODY = 65534


class MapFile(FaultTest):
    def test_map_commands_are_given_on_different_hosts(self) -> None:
        pool = self.serving(Pool())
        pool.power_off(pool.site)
        is_removed = pool.command("remove", pool.site, "--force", on=pool.upper, check=False).status == 0
        pool.allow(0.2)
        is_added = pool.command("add", pool.site, on=pool.site, check=False).status == 0
        if is_removed and not is_added:
            pool.command("add", pool.site, on=pool.upper)
        pool.start()
        # A command that exits with 0 has changed the pool's map, and not just one host's.
        pool.expect_service()
        pool.unplug(pool.site)
        pool.allow(0.15)
        pool.plug(pool.site)
        pool.expect_service(200)
        pool.judge()

    def test_map_command_is_given_under_a_strict_umask(self) -> None:
        as_nodes = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        if run(*as_nodes, "true", check=False).status != 0:
            self.skipTest("only root can be two users")
        pool = self.use(Pool(one_host=True))
        for path in [pool.folder, *pool.folder.iterdir()]:
            os.chown(path, NOBODY, NOBODY)
        for verb in "drain", "add":
            run(PROGRAM, "pool", verb, pool.folder, "server-0", umask=0o077, check=False)
            # The nodes write it too, and take its lock.
            for path in pool.folder.glob("pool-map*"):
                can_read = run(*as_nodes, "test", "-r", path, check=False).status == 0
                self.assertTrue(can_read, f"after `pool {verb}`, the nodes' user cannot read {path.name}")
