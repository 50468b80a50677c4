"""An application that asks is told of every downlink slot that had blocks and did not air."""

from harness import FaultTest, Pool


class BlankSlots(FaultTest):
    def test_last_blank_slots_are_told_at_a_stop(self) -> None:
        pool = self.use(Pool())
        pool.upper.turn(blank_slots=1)
        pool.start()
        pool.until("a slot airs", lambda: pool.site.count("air"))
        pool.kill(pool.site)
        submits = pool.upper.count("submit")
        pool.until("more is submitted", lambda: pool.upper.count("submit") > submits + 20)
        pool.stop(pool.upper)
        submitted, told = (
            [(record.place, record.slot) for record in pool.upper.records(kind)]
            for kind in ("submit", "blank")
        )
        last_aired = max(record.slot for record in pool.site.records("air"))
        self.assertEqual({each for each in submitted if each[1] > last_aired} - set(told), set())
        self.assertEqual(len(told), len(set(told)))
