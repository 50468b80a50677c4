"""A node does not wait for whoever reads its log (P80, P89)."""

import contextlib
import os
import signal

from harness import FaultTest, Node, Pool


class StalledLog(FaultTest):
    def with_a_full_log(self) -> tuple[Pool, Node]:
        pool = self.use(Pool(servers=4, etcd=True))
        server = pool.servers[0]
        os.mkfifo("pipe")
        pipe = os.open("pipe", os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, pipe)
        server.wrapper = ["sh", "-c", 'exec "$@" 2>pipe', "sh"]
        pool.start()
        pool.serve()
        pool.until("the server answers", server.metrics)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe, b"x")
        return pool, server

    def test_node_with_a_stalled_log_follows_the_map(self) -> None:
        pool, server = self.with_a_full_log()
        ran = pool.command("drain", server, "--wait", int(pool.promise_patience_s), check=False)
        self.assertEqual(ran.status, 0, ran.output)
        pool.command("add", server)
        pool.expect("it is in service again", lambda: server.metric("out_of_service") == 0)
        pool.judge()

    def test_node_with_a_stalled_log_stops(self) -> None:
        pool, server = self.with_a_full_log()
        server.may_exit = True
        server.send(signal.SIGTERM)
        pool.expect("it stops", lambda: server.status is not None)
        self.assertEqual(server.status, 0)
