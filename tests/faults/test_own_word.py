"""Where only a site's own word covers slots that it skipped, the operator is told.

No node can tell a site that paused or crashed from one that served on and was put back with its memory.
So each such pair of histories gets the same answer: a ticket, and no page.
"""

import mmap
from pathlib import Path

from harness import FaultTest, Pool
from harness.host import overwrite

TICKETS = "vouched_by_site_alone_total"


class OwnWord(FaultTest):
    def expect_ticket(self, pool: Pool) -> None:
        pool.expect("it raises a ticket", lambda: pool.upper.metric(TICKETS))
        pool.expect("it names the site", lambda: "site-0 has paused or restarted" in pool.upper.log())

    def expect_ticket_and_nothing_lost(self, pool: Pool) -> None:
        pool.start()
        pool.expect_service()
        self.expect_ticket(pool)
        self.assertFalse(pool.allow(1.1, pool.alarms))
        self.assertEqual(pool.upper.metric(TICKETS), 1)
        pool.judge()

    def without_its_upper_node(self) -> Pool:
        pool = self.serving(Pool(settings={"history.mb": "off"}))
        pool.power_off(pool.upper)
        return pool

    def put_back_after_more_acks(self, pool: Pool) -> None:
        """The site is then down, and the servers are destroyed."""
        assert pool.site.process
        mapped = Path(f"/proc/{pool.site.process.pid}/maps").read_text().split()
        (path,) = (Path(word) for word in mapped if word.endswith(".age"))
        # Like a snapshot, a mapping leaves the file's times alone.
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as age:
            pool.pause(pool.site)
            old_age, old = age[:], {state: state.read_bytes() for state in pool.site.host.memory.iterdir()}
            pool.resume(pool.site)
            pool.allow_service(1)
            pool.kill(pool.site)
            age[:] = old_age
        pool.destroy(*pool.servers)
        for state, content in old.items():
            overwrite(state, content)

    def test_site_that_is_put_back_with_its_memory_raises_a_ticket(self) -> None:
        pool = self.without_its_upper_node()
        self.put_back_after_more_acks(pool)
        pool.start()
        pool.serve()
        self.expect_ticket(pool)

    def test_site_that_crashed_while_its_servers_were_lost_raises_a_ticket(self) -> None:
        pool = self.without_its_upper_node()
        pool.kill(pool.site)
        pool.destroy(*pool.servers)
        self.expect_ticket_and_nothing_lost(pool)

    def test_site_that_paused_while_its_servers_were_lost_raises_a_ticket(self) -> None:
        """No node can tell this from a snapshot that is put back, and runs on."""
        pool = self.without_its_upper_node()
        pool.pause(pool.site)
        pool.destroy(*pool.servers)
        pool.allow(0.2)
        pool.resume(pool.site)
        self.expect_ticket_and_nothing_lost(pool)

    def test_site_that_pauses_and_crashes_beside_its_servers_raises_no_ticket(self) -> None:
        pool = self.serving(Pool())
        pool.pause(pool.site)
        pool.allow(0.15)
        pool.resume(pool.site)
        pool.expect_service()
        pool.kill(pool.site)
        pool.start()
        pool.expect_service()
        self.assertFalse(pool.allow(0.4, lambda: pool.upper.metric(TICKETS)))
        pool.judge()
