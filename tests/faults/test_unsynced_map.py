"""An upper node that waits for its application says so."""

from harness import FaultTest, Pool

WAITS = "waits for the application to sync the record"


class UnsyncedMap(FaultTest):
    def test_application_does_not_sync_the_first_record_of_the_map(self) -> None:
        pool = self.use(Pool())
        pool.upper.turn(sync_slots=0)
        pool.start()
        pool.expect("the log says why no block comes", lambda: WAITS in pool.upper.log())
        pool.upper.turn(sync_slots=4)
        pool.expect_service()
        pool.judge()
        self.assertEqual(pool.upper.log().count(WAITS), 1)
