"""What a DU's client takes from its host at its start: the time, the cells and the working folder."""

from harness import FaultTest, Pool, growth
from harness.system import ENDS, Word

SETTINGS: dict[str, Word] = {"carrier.prbs": 52, "carrier.block_check": "crc", "pool.dus": "true"}


class DuStart(FaultTest):
    def served(self) -> Pool:
        pool = self.use(Pool(settings=SETTINGS, dus=True, etcd=True))
        du = pool.site
        du.other_command = [ENDS / "faults_du", du.folder, du.keys, du.state]
        du.options = []
        pool.start(*pool.servers, du)
        self.expect_answers(pool, "ok")
        return pool

    def expect_answers(self, pool: Pool, *statuses: str) -> None:
        def count() -> int:
            return sum(pool.site.log().count(f"answer {status}\n") for status in statuses)

        before = count()
        pool.expect(f"answers of {statuses}", lambda: count() >= before + 50)

    # W8401
    def test_du_on_a_host_with_a_wrong_clock_is_served_once_its_link_is_up(self) -> None:
        pool = self.served()
        for ahead_s in 3600, -3600:
            pool.power_off(pool.site)
            pool.site.host.set_clock(ahead_s)
            heal = pool.cut(pool.servers, [pool.site])
            pool.start(pool.site)
            self.expect_answers(pool, "refused", "missed")
            heal()
            self.expect_answers(pool, "ok")
        self.assertNotIn("its clock went back", pool.site.log())

    # O8404
    def test_du_that_leaves_its_working_folder_goes_on_reading_the_map(self) -> None:
        pool = self.served()
        growth.apply(pool, "0,a,52")
        growth.expect_all_follow(pool)
        self.expect_answers(pool, "ok")

    # O8405
    def test_du_that_was_stopped_for_apply_starts_with_the_new_cells(self) -> None:
        pool = self.served()
        growth.apply(pool, "0,a,52")
        growth.expect_all_follow(pool)
        pool.kill(pool.site)
        growth.apply(pool, "0,a,79")
        pool.start(pool.site)
        self.expect_answers(pool, "ok")
        self.assertIn("its cell has 79 PRBs", pool.site.log())
