"""A site's state of other sizes is kept if it may have a block's last copy, and only then."""

from harness import FaultTest, Pool, edit

WRONG = (r"carriers_per_site: .*", "carriers_per_site: 2")


class WrongSizes(FaultTest):
    def test_site_that_booted_with_wrong_sizes_serves_once_they_are_put_right(self) -> None:
        pool = self.serving(Pool())
        site, file = pool.site, pool.site.folder / "pool.yaml"
        pool.quiet()
        pool.settle()
        pool.power_off(site)
        right = edit(file, *WRONG)
        pool.start(site)
        pool.until("the settings disagree", lambda: site.metric("mismatched_datagrams_total"))
        pool.stop(site)
        file.write_text(right)
        site.turn(load=0.3)
        pool.start(site)
        pool.expect_service()
        pool.judge()

    def test_site_beside_its_upper_node_serves_once_wrong_sizes_are_put_right(self) -> None:
        pool = self.serving(Pool(dus=True, etcd=True, settings={"pool.dus": "true"}))
        site, file = pool.site, pool.site.folder / "pool.yaml"
        pool.quiet()
        pool.settle()
        pool.power_off(site, pool.upper)
        right = edit(file, *WRONG)
        pool.start(site, pool.upper)
        pool.until("the settings disagree", lambda: site.metric("mismatched_datagrams_total"))
        file.write_text(right)
        site.may_exit = True
        site.turn(load=0.3)
        for node in pool.upper, site:
            pool.stop(node)
            pool.start(node)
        pool.expect_service()
        pool.judge()

    def test_start_with_wrong_sizes_keeps_the_last_copies(self) -> None:
        pool = self.serving(Pool())
        site, file = pool.site, pool.site.folder / "pool.yaml"
        pool.leave_blocks_waiting()
        pool.destroy(*pool.servers)
        pool.kill(site)
        right = edit(file, *WRONG)
        site.may_exit = True
        pool.start(site)
        pool.expect("the start is refused", lambda: not site.is_running)
        self.assertEqual(site.reap(), 2)
        self.assertIn("Put the scenario back", site.log())
        site.may_exit = False
        file.write_text(right)
        pool.start()
        pool.judge()
