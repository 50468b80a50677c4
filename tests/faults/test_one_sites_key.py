"""A site's key speaks for that site alone, and its revocation ends all that it did."""

import re
import struct

from harness import TIME_SCALE, FaultTest, Node, Pool, edit, now
from harness.keys import KEYS, STEPS, copy_to, file_of, give_own_keys, hand_out, keys
from harness.peer import SLOT_NS, Datagram, FaultySite, hand_to, id_of, tap
from harness.system import ROOT

PAIR_NOTICE, PING, PONG, RUN_START, RUN_CONTEXT, SUPERSEDED, TENURE = 98, 114, 115, 120, 121, 140, 170
PLACES, SERVING, DAY_NS = 4, 2, 86400 * 10**9


class OneSitesKey(FaultTest):
    def with_own_keys(self, pool: Pool) -> Pool:
        give_own_keys(*pool.nodes)
        return self.serving(pool)

    def expect_deliveries(self, pool: Pool, site: Node) -> None:
        since = now()

        def delivered() -> int:
            calls = [call for upper in pool.uppers for call in upper.records("deliver", since=since)]
            return sum(call.place // PLACES == int(site.index) for call in calls)

        pool.expect(f"the blocks of {site} are delivered", lambda: delivered() > 100)

    def test_one_sites_answer_moves_nobodys_time(self) -> None:
        pool = self.serving(Pool(sites=3))
        site, server = pool.sites[2], pool.servers[0]
        faulty = FaultySite(pool, site)
        pool.kill(site)
        for _ in range(10):
            (ping,) = tap(server, lambda one: one.to == faulty.id and one.messages[0][0] == PING)
            (asked,) = struct.unpack(">q", ping.messages[0][1])
            pong = PONG, struct.pack(">qqQq?", asked, asked + DAY_NS, ping.boot, 0, False)
            hand_to(server, faulty.seal(faulty.to(server, pong)._replace(sent=asked + DAY_NS)))
        pool.expect_service()
        self.assertEqual(server.metric("rejected_datagrams_total"), 0)
        self.assertLess(max(node.metric("clock_correction_seconds") for node in pool.running()), 0.1)

    def test_one_sites_term_unseats_no_upper_node(self) -> None:
        pool = Pool(sites=2, uppers=2, etcd=True)
        for upper in pool.uppers:
            upper.turn(shared=ROOT / "storage")
        self.serving(pool)
        faulty = FaultySite(pool, pool.site)
        pool.kill(pool.site)
        faulty.send(pool.upper, (TENURE, struct.pack(">HHIq", 0, 1, 2**32 - 1, faulty.air_ns() // SLOT_NS)))
        pool.serve()
        pool.start()
        self.expect_deliveries(pool, pool.site)

    def store_writes(self, pool: Pool) -> int:
        """Each turn is one."""
        assert pool.etcd
        return sum(
            map(int, re.findall(r'"number": ?(\d+)', pool.etcd.text(f"/turns/{pool.epoch_s * 10**9}")))
        )

    def test_removed_sites_runs_fill_no_store(self) -> None:
        pool = self.serving(Pool(sites=2, etcd=True))
        assert pool.etcd
        site, upper = pool.sites[1], pool.upper
        faulty = FaultySite(pool, site)
        boot = tap(upper, lambda one: one.sender == id_of(upper) and one.fingerprint)[0].boot
        # A start that gets no answer shows how long its messages are.
        pool.kill(site)
        pool.cut([upper], [site], one_way=True)
        pool.start(site)
        true = dict(tap(upper, lambda one: RUN_START in dict(one.messages))[0].messages)
        pool.kill(site)
        pool.command("remove", site, "--force")
        pool.until("its users end", lambda: upper.count("end") >= PLACES)
        size, writes, since = len(pool.etcd.text("")), self.store_writes(pool), now()
        for name in range(1000, 1400):
            run = struct.pack(">Q", name)
            start = struct.pack(">QQ", boot, name).ljust(len(true[RUN_START]), b"\0")
            notice = struct.pack(">qHHB", name, 0, 1, SERVING).ljust(len(true[PAIR_NOTICE]), b"\0")
            faulty.send(upper, (RUN_CONTEXT, run), (RUN_START, start), (PAIR_NOTICE, notice))
            pool.allow(0.001)
        self.assertEqual(upper.metric("bad_messages_total"), 0)
        self.assertLess(len(pool.etcd.text("")), size + 100)
        self.assert_rationed(self.store_writes(pool) - writes, since)

    def test_rivals_that_a_site_invents_fill_no_store(self) -> None:
        pool = self.serving(Pool(etcd=True))
        faulty, upper = FaultySite(pool, pool.site), pool.upper
        boot = tap(upper, lambda one: one.sender == id_of(upper) and one.fingerprint)[0].boot
        pool.kill(pool.site)
        writes, since = self.store_writes(pool), now()
        for rival in range(1000, 1400):
            faulty.send(upper, (SUPERSEDED, struct.pack(">QIQIQ", boot, 9, rival, 0, 0)))
            pool.allow(0.001)
        self.assert_rationed(self.store_writes(pool) - writes, since)

    def assert_rationed(self, writes: int, since: float) -> None:
        self.assertGreater(writes, 0)
        self.assertLessEqual(writes, 33 + (now() - since) * TIME_SCALE / 5)

    def test_sites_key_deafens_no_other_site_of_its_process(self) -> None:
        pool = self.use(Pool(sites=2, rig=("site", "upper")))
        site, other = pool.sites
        for folder in pool.folders():
            edit(folder / "network.yaml", re.escape(other.address), site.address)
        pool.start(*pool.servers, pool.upper, site)

        def acks() -> float:
            lines = re.findall(r'^ranpool_acked_total{.*"site-0".*} (\S+)$', site.get("/metrics")[1], re.M)
            return sum(map(float, lines))

        pool.until("it is served", lambda: acks() > 50)
        faulty = FaultySite(pool, other)
        last: dict[int, Datagram] = {}
        while not {id_of(server) for server in pool.servers} <= last.keys():
            last |= {one.sender: one for one in tap(site, lambda one: one.fingerprint, 100)}
        for server in pool.servers:
            forged = last[id_of(server)]._replace(to=faulty.id, life=1 << 30, messages=[(PING, bytes(8))])
            hand_to(site, faulty.seal(forged))
        pool.until("they have come", lambda: site.metric("replayed_datagrams_total"))
        before = acks()
        pool.expect("it is still served", lambda: acks() > before + 100)

    def test_revocation_ends_the_highest_life_that_a_key_claimed(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2))
        site, office = pool.sites[1], [*pool.servers, pool.upper]
        faulty = FaultySite(pool, site)
        pool.kill(site)
        faulty.life = 2**32 - 1
        for node in office:
            faulty.send(node, (PING, bytes(8)))
        pool.serve()
        keys(pool, "revoke", site.name)
        hand_out(pool, *office)
        copy_to(site)
        pool.start(site)
        self.expect_deliveries(pool, site)
        pool.judge()

    def test_site_takes_its_own_key_after_a_later_one_of_another_site(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2))
        keys(pool, STEPS[0])
        keys(pool, "revoke", "site-1")
        hand_out(pool, *pool.nodes)
        file_of(pool.site).write_text((KEYS / "site-1").read_text())
        pool.until("it takes the wrong file", lambda: pool.site.metric("key_version") == 2)
        hand_out(pool, *pool.nodes)
        pool.expect_service()
        pool.judge()

    def test_revoke_says_that_a_dus_host_has_the_master(self) -> None:
        pool = self.use(Pool(sites=2, uppers=2, dus=True))
        self.assertIn("--without site-1,upper-1", keys(pool, "revoke", "site-1").output)
