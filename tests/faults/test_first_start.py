"""A pool that finds nothing on any disk is taken for a new one only while `configure` vouches for that."""

import re

from harness import FaultTest, Pool, edit

DAY_S = 86_400


def let_the_first_day_pass(pool: Pool) -> None:
    for book in (folder / "network.yaml" for folder in pool.folders()):
        for until in re.findall(r"new_until_ns: (\d+)", book.read_text()):
            edit(book, f"new_until_ns: {until}", f"new_until_ns: {int(until) - DAY_S * 10**9}")


class FirstStart(FaultTest):
    def test_pool_that_loses_every_disk_after_its_first_day_pages(self) -> None:
        pool = self.serving(Pool(etcd=False))
        pool.leave_blocks_waiting()
        pool.destroy(*pool.nodes)
        let_the_first_day_pass(pool)
        pool.site.turn(load=0.3)
        pool.start()
        pool.expect_service()
        pool.expect("the loss raises an alarm", pool.pages)
        pool.until("the store has the page", lambda: "paging" in pool.command("status", on=pool.upper).output)
        pool.accept()
        pool.expect("the page ends", lambda: not pool.pages())

    def test_each_upper_node_of_a_wiped_pool_pages(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2, etcd=True))
        assert pool.etcd
        pool.destroy(*pool.nodes)
        pool.etcd.restore(None)
        let_the_first_day_pass(pool)
        pool.start(*pool.servers, *pool.sites, pool.upper)
        pool.expect("the first pages", pool.pages)
        pool.serve(50, pool.site)
        pool.start()
        pool.expect("so does the second", lambda: pool.uppers[1].metric("ledgers_behind"))

    def test_nodes_that_first_start_after_the_pools_first_day_do_not_page(self) -> None:
        pool = self.use(Pool(sites=2, uppers=2, etcd=True))
        pool.start(*pool.servers, pool.site, pool.upper)
        pool.serve()
        pool.stop(*pool.running())
        let_the_first_day_pass(pool)
        pool.start()
        pool.expect_service()
        pool.judge()
