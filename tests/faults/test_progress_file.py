"""A server's `NODE.progress` can show that an application has gone back, so a damaged one is not believed."""

from harness import FaultTest, Pool, edit


class ProgressFile(FaultTest):
    def test_progress_file_has_a_flipped_bit(self) -> None:
        pool = self.serving(Pool())
        server = pool.servers[0]
        file = server.folder / "server-0.progress"
        pool.power_off(pool.site)
        pool.start()
        pool.until("it has saved that the four users have ended", lambda: "\n4 4 " in file.read_text())
        pool.serve()
        pool.kill(server)
        edit(file, "^4 4 ", "6 4 ")
        pool.start()
        pool.until("it is back", server.metrics)
        pool.serve(400)
        pool.power_off(pool.site)
        pool.start()
        pool.expect_service()
        pool.expect("the users end", lambda: pool.upper.count("end") >= 8)
        pool.judge()
