"""A DU's host has only its site's key, and may only read the map's store."""

import json
import struct
from typing import Any

from harness import TIME_SCALE, FaultTest, Node, Pool, now
from harness.keys import STEPS, copy_to, give_own_keys, keys, rejected
from harness.peer import FaultySite, Message

CENSUS, PETITION, MOST = 130, 222, 2**32 - 1
Book = dict[str, Any]


def book_of(pool: Pool) -> Book:
    assert pool.etcd
    return dict(json.loads(pool.etcd.text(f"/turns/{pool.epoch_s * 10**9}")))


def petition(
    pool: Pool, site: str, folder: str = "", drained: tuple[str, ...] = (), **turn: object
) -> Message:
    """For these changes of what the store has of that site."""
    book = book_of(pool)
    was, its = book["turns"][site], book["folders"][site]
    before = {"format": 1, "turns": {site: was}, "folders": {site: its}}
    after = {"format": 1, "turns": {site: was | turn}, "folders": {site: folder or its}}
    version = pool.map_version() if drained else 0
    text = json.dumps({"from": before, "to": after, "drained": drained, "drained_in": version}).encode()
    return PETITION, struct.pack(">H", len(text)) + text


class DuKeys(FaultTest):
    def of_dus(self) -> Pool:
        pool = Pool(sites=2, uppers=2, dus=True, etcd=True, settings={"pool.dus": "true"})
        give_own_keys(*pool.servers, *pool.sites)
        for site, upper in zip(pool.sites, pool.uppers, strict=True):
            upper.keys = site.keys
        return self.serving(pool)

    def test_revoking_a_dus_site_shuts_its_host_out(self) -> None:
        pool = self.of_dus()
        site, upper = pool.sites[1], pool.uppers[1]
        keys(pool, "revoke", site.name)
        copy_to(*pool.servers)
        pool.until("the servers know", lambda: all(one.metric("key_version") for one in pool.servers))
        pool.expect("so is its upper node", lambda: "hears no server" in upper.get("/readyz")[1])
        since = now()
        pool.expect_service(50, pool.site)
        self.assertEqual(site.count("pass", "air", since=since), 0)
        copy_to(site)
        keys(pool, "status", "--wait", "60")
        pool.expect_service()
        pool.judge()

    def test_status_without_a_revoked_site_passes_over_its_du(self) -> None:
        pool = self.of_dus()
        keys(pool, "revoke", "site-1")
        self.assertIn("server-0 has other keys", keys(pool, "status", "--without=site-1", check=False).output)
        copy_to(*pool.servers)
        ran = keys(pool, "status", "--without=site-1", "--wait", "30", check=False)
        self.assertEqual(ran.status, 0, ran.output)

    def test_dus_keys_are_rotated_through_restarts(self) -> None:
        pool = self.of_dus()
        victims = [pool.servers[0]], [pool.site, pool.upper], [pool.uppers[1]]
        for step, nodes in zip(STEPS, victims, strict=True):
            keys(pool, step)
            copy_to(*pool.servers, *pool.sites)
            pool.kill(*nodes)
            pool.start()
            keys(pool, "status", "--wait", "60")
            pool.expect_service()
        for node in pool.nodes:
            self.assertEqual((rejected(node), node.metric("bad_messages_total")), (0, 0), node)
        pool.judge()

    def test_dus_confirm_a_servers_readiness_and_its_drain(self) -> None:
        pool = self.of_dus()
        pool.expect("all are ready", lambda: all(one.get("/readyz")[0] == 200 for one in pool.servers))
        pool.drain(pool.servers[0])
        self.assertEqual([server.metric("bad_messages_total") for server in pool.servers], [0, 0, 0])
        pool.stop(pool.servers[0])
        pool.expect_service()
        pool.judge()

    def test_dus_follow_a_server_that_has_forgotten_its_lives(self) -> None:
        pool = self.of_dus()
        server = pool.servers[0]
        pool.kill(server)
        pool.start()
        pool.expect("it is ready", lambda: server.get("/readyz")[0] == 200)
        pool.destroy(server)
        give_own_keys(server)
        server.host.set_clock(-3600)
        pool.start()
        pool.expect("it is ready again", lambda: server.get("/readyz")[0] == 200)
        pool.command("drain", pool.servers[1], "--wait", "60")
        pool.expect_service()
        pool.judge()

    def test_dus_host_removes_no_other_site(self) -> None:
        pool = self.of_dus()
        ran = pool.command("remove", pool.site, "--force", on=pool.uppers[1], check=False)
        self.assertNotEqual(ran.status, 0, "what a DU needs of the store lets it remove another")

    def test_servers_write_all_that_a_du_needs(self) -> None:
        pool = self.of_dus()
        assert pool.etcd
        etcd, site, upper = pool.etcd, pool.site, pool.upper
        pool.expect("the store has the configuration", lambda: etcd.text("/config"))
        pool.cut_from_etcd(pool.servers[0])
        pool.drain(site)
        pool.add(site)
        pool.expect_service()
        pool.drain(site)
        old = book_of(pool)["folders"][site.name]
        pool.stop(site, upper)
        pool.destroy(site, upper)
        give_own_keys(site)
        self.assertTrue(pool.start_adopting())
        pool.start(site)
        pool.add(site)
        pool.expect_service()
        pool.expect("the old host is retired", lambda: old in etcd.text(""))
        pool.expect("the store shows the page", lambda: "paging" in pool.command("status").output)
        pool.accept()
        pool.expect("it clears", lambda: not upper.metric("ledgers_behind"))

    def faulty_du(self, pool: Pool) -> FaultySite:
        pool.until("the folders are entered", lambda: {"site-0", "site-1"} <= set(book_of(pool)["folders"]))
        faulty = FaultySite(pool, pool.uppers[1])
        pool.kill(pool.sites[1], pool.uppers[1])
        return faulty

    def test_faulty_du_changes_nothing_of_another_site_and_fills_no_store(self) -> None:
        pool = self.of_dus()
        faulty, server = self.faulty_du(pool), pool.servers[0]
        pool.kill(pool.site, pool.upper)
        pool.command("drain", pool.site)
        pool.until_map_is_read(server)
        before = book_of(pool)
        for message in (
            petition(pool, "site-0", value="77"),
            petition(pool, "site-0", folder="77"),
            petition(pool, "site-1", drained=("site-0",)),
            petition(pool, "site-1", upper="upper-0", boot="1", term=1),
            petition(pool, "site-1", adoption="1", adopted_ledgers={"upper-1": "0"}),
            petition(pool, "site-1", number=0),
            petition(pool, "site-1", number=MOST),
            petition(pool, "site-1", warrant=MOST),
        ):
            bad = server.metric("bad_messages_total")
            faulty.send(server, message)
            pool.expect("it is refused", lambda: server.metric("bad_messages_total") > bad)  # noqa: B023
        self.assertEqual(book_of(pool)["turns"], before["turns"])
        first, since = before["turns"]["site-1"]["number"], now()
        for _ in range(100):
            number = book_of(pool)["turns"]["site-1"]["number"]
            faulty.send(server, petition(pool, "site-1", number=number + 1))
            pool.allow(0.03 / TIME_SCALE)
        self.assertTrue(0 < number - first <= 33 + (now() - since) * TIME_SCALE / 5, number - first)

    def test_revocation_ends_what_a_faulty_du_has_raised(self) -> None:
        pool = self.of_dus()
        faulty, site, upper = self.faulty_du(pool), pool.sites[1], pool.uppers[1]
        highest = MOST // 2 + faulty.air_ns() // 250_000_000 - 1

        def ask_for(number: int, server: Node) -> None:
            faulty.send(server, (CENSUS, struct.pack(">HQII?I", 1, 1, 0, number, False, MOST)))
            faulty.send(server, petition(pool, site.name, number=number, warrant=number))

        # A server keeps only a sender's last petition, so it must have read this one before the next comes.
        for server in pool.servers:
            bad = server.metric("bad_messages_total") + 2
            ask_for(MOST, server)
            pool.expect("both are refused", lambda: server.metric("bad_messages_total") >= bad)  # noqa: B023

        def has_raised_it() -> bool:
            for server in pool.servers:
                ask_for(highest & ~1, server)
            return bool(book_of(pool)["turns"][site.name]["number"] >= highest & ~1)

        pool.until("it has raised all that it may", has_raised_it)
        keys(pool, "revoke", site.name)
        copy_to(*pool.servers, site)
        pool.until("the servers know", lambda: all(one.metric("key_version") for one in pool.servers))
        faulty.send(pool.servers[0], petition(pool, site.name, folder="77", value="77"))
        pool.expect("its petition is rejected", lambda: rejected(pool.servers[0]))
        pool.start(site, upper)
        pool.expect_service()
        pool.judge(may_alarm=True)
