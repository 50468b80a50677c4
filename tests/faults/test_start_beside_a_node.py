"""A start that never has the node's address stops nobody."""

from harness import FaultTest, Pool


class StartBesideANode(FaultTest):
    def test_replaced_upper_node_restarts_and_hears_nobody(self) -> None:
        pool = self.serving(Pool(etcd=True))
        old = pool.upper
        pool.unplug(old)
        pool.until_synced()
        pool.kill(old)
        new = pool.replace(old)
        old.may_exit = new.may_exit = True
        pool.start(new)
        pool.allow(0.2)
        # The address stays with the replacement. The old host has not rebooted, so its node knows the time.
        pool.plug(old)
        for _ in range(2):
            pool.start(old)
            pool.allow(0.15, lambda: not new.is_running)
            pool.kill(old)
        self.assertTrue(new.is_running, "the replacement has stopped")
