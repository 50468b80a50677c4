"""Every kind of message comes unsealed, replayed, and from one faulty site with extreme fields."""

import random
import socket
import struct
import threading
from contextlib import suppress

from harness import FaultTest, Node, Pool, now
from harness.peer import TAG_BYTES, Datagram, FaultySite, Message, hand_to, id_of, parse, tap
from harness.system import ROOT

PLACES, LONGEST, TYPES = 4, 1400, 256
PING, PONG, PETITION = 114, 115, 222


class Noise:
    """Of the pool's own datagrams, as they crossed its links."""

    def __init__(self, pool: Pool, site: Node, seed: int) -> None:
        self.pool, self.random, self.faulty = pool, random.Random(seed), FaultySite(pool, site)
        heard = [one for node in pool.nodes for one in tap(node, lambda one: len(one.raw) < LONGEST, 600)]
        by_kind = {(one.sender, one.to, *sorted(dict(one.messages))): one for one in heard}
        self.samples = [by_kind[kind] for kind in sorted(by_kind)]
        self.site, self.rounds = site, 0

    def extreme(self, message: Message) -> Message:
        kind, payload = message[0], bytearray(message[1])
        for _ in range(self.random.randrange(3) if payload else 0):
            width = min(1 << self.random.randrange(4), len(payload))
            top = 1 << 8 * width
            at = self.random.randrange(len(payload) - width + 1)
            value = self.random.choice((0, 1, top // 2 - 1, top // 2, top - 2, top - 1))
            payload[at : at + width] = value.to_bytes(width, "big")
        return kind, bytes(payload)

    def for_node(self, node: Node) -> list[bytes]:
        own = self.random.choice([one for one in self.samples if one.to == id_of(node)])
        any_one = self.random.choice(self.samples)
        made_up = [(self.rounds % TYPES, bytes(self.random.randrange(48)))]
        datagrams = [own.raw]
        # These name the faulty site's own users, run and term.
        its = self.random.choice([one for one in self.samples if self.faulty.id in (one.sender, one.to)])
        for messages in own.messages, any_one.messages, its.messages, made_up:
            changed = [self.extreme(message) for message in messages]
            forged = own._replace(messages=changed, fingerprint=self.random.choice((own.fingerprint, 7)))
            datagrams += [forged.unsealed() + bytes(TAG_BYTES), self.faulty.seal(forged)]
            datagrams.append(self.faulty.seal(self.from_faulty(node, changed)))
        return datagrams

    def from_faulty(self, node: Node, messages: list[Message]) -> Datagram:
        if self.random.random() < 0.02:
            self.faulty.life, self.faulty.boot = self.faulty.life + 1, self.random.getrandbits(60)
        datagram = self.faulty.to(node, *messages)
        if self.random.random() < 0.01:
            return datagram._replace(sent=self.random.choice((-(2**63), -(2**58), 2**59, 2**63 - 1)))
        return datagram

    def answer(self, ping: Datagram) -> None:
        (node,) = (node for node in self.pool.nodes if id_of(node) == ping.sender)
        (asked,) = struct.unpack(">q", ping.messages[0][1])
        said = asked + self.random.choice((-1, 1)) * 10 ** self.random.randrange(8, 17)
        pong = PONG, struct.pack(">qqQq?", asked, said, ping.boot, 0, True)
        hand_to(node, self.faulty.seal(self.faulty.to(node, pong)._replace(sent=said)))

    def play(self, stop: threading.Event) -> None:
        with self.site.host.inside():
            port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with port:
            port.bind((self.site.host.address, self.site.port))
            while not stop.wait(0.005):
                for node in (node for node in self.pool.nodes if node is not self.site):
                    hand_to(node, *self.for_node(node))
                with suppress(BlockingIOError):
                    while True:
                        if (one := parse(port.recv(65536))) and one.messages[0][0] == PING:
                            self.answer(one)
                self.rounds += 1


class BadDatagrams(FaultTest):
    def under_noise(self, pool: Pool, seed: int) -> None:
        """From the last site. It goes on until the test ends."""
        *sound, faulty = self.serving(pool).sites
        noise = Noise(pool, faulty, seed)
        pool.kill(faulty)
        self.expect_no_harm(pool, noise, sound)

    def expect_no_harm(self, pool: Pool, noise: Noise, sound: list[Node]) -> None:
        stop = threading.Event()
        thread = threading.Thread(target=noise.play, args=(stop,))
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(stop.set)
        pool.until("each type has come twice", lambda: noise.rounds > 2 * TYPES)
        since = now()
        pool.expect_service(50, *sound)

        def places() -> set[int]:
            return {call.place for upper in pool.uppers for call in upper.records("deliver", since=since)}

        pool.expect("all others' users are delivered", lambda: places() >= set(range(PLACES * len(sound))))
        pool.expect("their downlink airs", lambda: all(site.count("air", since=since) > 50 for site in sound))
        for node in pool.running():
            counters = node.metrics()
            self.assertLess(abs(counters["clock_correction_seconds"]), 0.1, node)
            self.assertTrue(
                counters["rejected_datagrams_total"] and counters["replayed_datagrams_total"], node
            )

    def test_bad_datagrams_cost_other_sites_nothing_with_shared_storage(self) -> None:
        pool = Pool(sites=3, uppers=2, etcd=True)
        for upper in pool.uppers:
            upper.turn(shared=ROOT / "storage")
        self.under_noise(pool, seed=1)

    def test_bad_datagrams_of_a_du_and_replays_of_a_start_cost_other_dus_nothing(self) -> None:
        pool = self.serving(Pool(sites=2, uppers=2, dus=True, etcd=True, settings={"pool.dus": "true"}))
        noise = Noise(pool, pool.uppers[1], seed=3)
        pool.kill(pool.sites[1], pool.uppers[1])
        pool.power_off(pool.site, pool.upper)
        # Its petition is repeated until the tap has seen it.
        heal = pool.cut_from_etcd(*pool.servers)
        pool.start(pool.site, pool.upper)
        heard = tap(pool.site, lambda one: one.messages[0][0] == PETITION, len(pool.servers))
        heal()
        heard += tap(pool.site, lambda one: len(one.raw) < LONGEST, 2000)
        noise.samples += {(one.to, *sorted(dict(one.messages))): one for one in heard}.values()
        self.expect_no_harm(pool, noise, [pool.site])

    def test_bad_datagrams_silence_no_alarm(self) -> None:
        # The faulty site has an upper node of its own, which may page because of it.
        pool = Pool(servers=2, sites=2, uppers=2)
        self.under_noise(pool, seed=2)
        upper = pool.upper
        self.assertNotIn(" critical ", upper.log())
        pool.power_off(upper)
        pool.serve()
        pool.destroy(pool.site, *pool.servers)
        pool.start(*pool.servers, upper, pool.site)
        pool.expect("the loss pages", lambda: [page for page in pool.pages() if page.startswith(upper.name)])
