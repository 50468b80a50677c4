"""What an earlier pool has left in `joined.json` binds no later one."""

from harness import FaultTest, Pool, edit


class JoinedFile(FaultTest):
    def test_new_pool_finds_the_old_joined_file(self) -> None:
        pool = self.serving(Pool(servers=4, spare_servers=1, etcd=True))
        pool.add(pool.servers[3])
        pool.until("it is noted", lambda: all((n.folder / "joined.json").exists() for n in pool.running()))
        pool.power_off(*pool.nodes)
        assert pool.etcd
        pool.etcd.restore(None)
        pool.until("etcd answers", pool.etcd.answers)
        pool.upper.ledgers.unlink()
        for folder in pool.folders():
            edit(folder / "network.yaml", r"^epoch_ns: \d+$", f"epoch_ns: {pool.epoch_s + 3}000000000")
        pool.start(*pool.servers[:3], pool.upper, pool.site)
        pool.command("init", "--wait", int(pool.patience_s))
        pool.expect_service()
