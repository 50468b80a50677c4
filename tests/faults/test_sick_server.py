"""A site leaves a server that stalls most of the time, and returns once it is well (H81)."""

import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from harness import FaultTest, Node, Pool
from harness.system import TIME_SCALE

# In air seconds. A stall is too short to be a silence, which has its own rule.
STALL_S, BETWEEN_STALLS_S = 0.002, 0.0005


@contextmanager
def stalling(server: Node) -> Iterator[None]:
    is_well = threading.Event()

    def stall() -> None:
        while not is_well.wait(BETWEEN_STALLS_S * TIME_SCALE):
            server.send(signal.SIGSTOP)
            time.sleep(STALL_S * TIME_SCALE)
            server.send(signal.SIGCONT)

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        is_well.set()
        thread.join()


def decoded(server: Node) -> float:
    return server.metric("code_blocks_decoded_total")


class SickServer(FaultTest):
    def test_site_leaves_a_stalling_server_and_returns(self) -> None:
        pool = self.serving(Pool(servers=4))
        site, owner = pool.site, max(pool.servers, key=decoded)

        def decoded_of_50() -> float:
            before = decoded(owner)
            pool.expect_service(50)
            return decoded(owner) - before

        def is_named() -> bool:
            return site.metric("sick_server") == int(owner.index) + 1

        with stalling(owner):
            pool.expect("the site names it, and gives it no work", lambda: is_named() and not decoded_of_50())
            pool.expect("the log names it", lambda: f"{owner.name} is sick" in site.log())
        pool.expect("it has work again", lambda: not is_named() and decoded_of_50())
        pool.judge()
