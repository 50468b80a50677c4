"""The master key is rotated, and a site's revoked, while the pool serves."""

import http.server
import shutil
import socketserver
import threading
from functools import partial

from harness import FaultTest, Node, Pool, now, ranpool
from harness.growth import apply, expect_all_served, join, wanted
from harness.keys import KEYS, STEPS, copy_to, file_of, give_own_keys, hand_out, keys, rejected
from harness.tools import REFUSED

BEHIND = 1


class KeyChanges(FaultTest):
    def with_own_keys(self, pool: Pool) -> Pool:
        give_own_keys(*pool.nodes)
        return self.serving(pool)

    def expect_refusal(self, pool: Pool, verb: str, status: int, cause: str) -> None:
        before = (KEYS / "master").read_text()
        ran = keys(pool, verb, check=False)
        self.assertEqual(ran.status, status, ran.output)
        self.assertIn(cause, ran.output)
        self.assertEqual((KEYS / "master").read_text(), before)

    def expect_unheard(self, pool: Pool, site: Node) -> None:
        """Every server and upper node refuses it, while another site is served."""
        office = pool.servers + pool.uppers
        since, before = now(), [rejected(node) for node in office]
        pool.expect(
            "all refuse it", lambda: all(rejected(n) > b for n, b in zip(office, before, strict=True))
        )
        pool.expect_service(50, pool.site)
        self.assertEqual(site.count("pass", "air", since=since), 0)

    def test_master_key_is_rotated_and_no_datagram_is_refused(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        assert pool.etcd
        old_key = file_of(pool.sites[1]).read_text()
        # Each kind of link is a step apart for a while, one way round or the other.
        first = [pool.servers[0], pool.sites[0]]
        for step in STEPS:
            keys(pool, step)
            hand_out(pool, *first)
            self.expect_refusal(pool, "status", BEHIND, "upper-0 ")
            pool.expect_service()
            hand_out(pool, *pool.nodes)
        pool.expect_service()
        self.assertEqual([rejected(node) for node in pool.nodes], [0] * len(pool.nodes))
        self.assertEqual({node.metric("key_version") for node in pool.nodes}, {len(STEPS)})
        told = pool.etcd.text("") + "".join(node.log() + node.get("/metrics")[1] for node in pool.nodes)
        for node in pool.nodes:
            self.assertNotIn(file_of(node).read_text().split()[1], told)

        pool.stop(pool.sites[1])
        file_of(pool.sites[1]).write_text(old_key)
        pool.start()
        self.expect_unheard(pool, pool.sites[1])
        hand_out(pool, pool.sites[1])
        pool.expect_service()
        pool.judge()

    def test_rotation_goes_on_without_etcd_and_through_crashes(self) -> None:
        pool = self.with_own_keys(Pool(etcd=True))
        assert pool.etcd
        pool.etcd.stop()
        for step, victim in zip(STEPS, (pool.servers[0], pool.site, pool.servers[1]), strict=True):
            keys(pool, step)
            hand_out(pool, victim, pool.upper)
            pool.kill(victim)
            if victim is not pool.site:
                pool.expect_service()
            self.assertIn("No file had to change", keys(pool, step).output)
            pool.start(victim)
            pool.expect_service()
            hand_out(pool, *pool.nodes)
        self.assertEqual([rejected(node) for node in pool.nodes], [0] * len(pool.nodes))
        pool.judge()

    def test_server_that_missed_a_revocation_refuses_that_key_without_the_store(self) -> None:
        pool = self.with_own_keys(Pool(sites=2, etcd=True))
        server, stolen = pool.servers[0], pool.sites[1]
        pool.kill(server, stolen)
        keys(pool, "revoke", stolen.name)
        hand_out(pool, *pool.running())
        pool.cut_from_etcd(server)
        pool.start(server)
        pool.until("it runs", server.metrics)
        pool.start(stolen)
        self.expect_unheard(pool, stolen)

    def test_servers_that_missed_a_revocation_serve_no_site_until_they_are_told(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        stolen = pool.sites[1]
        pool.kill(*pool.servers)
        keys(pool, "revoke", stolen.name)
        hand_out(pool, pool.upper)
        pool.cut_from_etcd(*pool.servers)
        heal = pool.cut(pool.servers, [pool.upper])
        since = now()
        pool.start()
        pool.allow(0.2)
        heal()
        self.expect_unheard(pool, stolen)
        self.assertEqual(stolen.count("pass", since=since), 0)

    def test_running_nodes_learn_of_a_revocation_that_reaches_the_store_late(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        keys(pool, "revoke", "site-1")
        hand_out(pool, pool.upper)
        pool.expect("it hears nobody", lambda: pool.sites[1].get("/readyz")[0] == 503)
        self.expect_unheard(pool, pool.sites[1])

    def test_restored_store_is_given_the_revocations_again(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        etcd = pool.etcd
        assert etcd
        before = etcd.snapshot()
        keys(pool, "revoke", "site-1")
        hand_out(pool, *pool.servers, pool.upper)
        pool.until("the store has it", lambda: etcd and "revoked" in etcd.text("/withdrawn-keys"))
        pool.allow(0.3)
        etcd.restore(before)
        pool.until("etcd answers", etcd.answers)
        pool.expect("it is written back", lambda: etcd and "revoked" in etcd.text("/withdrawn-keys"))

    def test_server_that_was_off_through_a_rotation_catches_up(self) -> None:
        pool = self.with_own_keys(Pool())
        off = pool.servers[0]
        pool.power_off(off)
        keys(pool, "stage")
        for step in STEPS[1:]:
            self.expect_refusal(pool, step, REFUSED, "site-0 ")
            hand_out(pool, *pool.running())
            self.expect_refusal(pool, step, REFUSED, "server-0 does not answer")
            keys(pool, step, "--without", off.name, "--wait", "60")
        hand_out(pool, *pool.running())
        pool.start(off)
        behind = "server-0 has other keys, of version 0"
        pool.expect("it is named", lambda: behind in keys(pool, "status", check=False).output)
        pool.expect_service()
        hand_out(pool, *pool.nodes)
        pool.expect("it is ready", lambda: off.get("/readyz")[0] == 200)
        pool.kill(pool.servers[1])
        pool.expect_service()
        pool.judge()

    def test_server_that_is_heard_but_lacks_the_new_key_stops_nobody(self) -> None:
        pool = self.with_own_keys(Pool(sites=2))
        deaf, *others = pool.nodes
        keys(pool, "stage")
        hand_out(pool, *others)
        keys(pool, "switch", "--without", deaf.name, "--wait", "60")
        hand_out(pool, *others)
        pool.until("it refuses the new key", lambda: rejected(deaf))
        pool.expect_service()
        hand_out(pool, deaf)
        pool.expect_service()
        pool.judge()

    def test_revoked_key_stays_refused_and_other_sites_are_served(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2))
        office, stolen = pool.servers + pool.uppers, pool.sites[1]
        keys(pool, "revoke", stolen.name)
        hand_out(pool, *office)
        # It has then read all that was sent to it before.
        pool.expect("it hears nobody", lambda: stolen.get("/readyz")[0] == 503)
        self.expect_unheard(pool, stolen)
        for node in office:
            pool.power_off(node)
            pool.start(node)
            pool.expect_service(50, pool.site)
        keys(pool, "status", "--without", stolen.name, "--wait", "60")
        self.expect_unheard(pool, stolen)
        self.assertEqual(rejected(pool.site), 0)
        hand_out(pool, *pool.nodes)
        pool.expect_service()
        pool.judge()

    def test_revoked_site_that_is_removed_loses_no_block_and_holds_up_no_step(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        stolen = pool.sites[1]
        keys(pool, "stage")
        hand_out(pool, *pool.nodes)
        # So that the servers acknowledge blocks of which the upper node has no word from the site.
        heal = pool.cut_from_etcd(*pool.servers, pool.upper)
        keys(pool, "revoke", stolen.name)
        copy_to(pool.upper)
        pool.until("it has the file", lambda: pool.upper.metric("key_version") == 2)
        pool.serve(10, stolen)
        heal()
        hand_out(pool, *pool.servers)
        pool.kill(stolen)
        pool.command("remove", stolen, "--force")
        keys(pool, "switch", "--wait", "60")
        pool.expect_service()
        pool.judge()

    def test_key_status_asks_joined_spares_and_names_a_refused_file(self) -> None:
        pool = self.with_own_keys(Pool(servers=4, spare_servers=1, etcd=True))
        assert pool.etcd
        spare = pool.servers[3]
        old_key = file_of(spare).read_text()
        keys(pool, "stage")
        copy_to(*pool.nodes)
        keys(pool, "status", "--wait", "60")
        pool.add(spare)
        pool.start(spare)
        hand_out(pool, *pool.nodes)
        file_of(spare).write_text(old_key)
        pool.expect("it says why", lambda: "is no later" in spare.log() and spare.metric("key_file_refused"))
        self.expect_refusal(pool, "switch", REFUSED, "server-3 has version 1, and refuses its file")
        hand_out(pool, spare)
        pool.etcd.stop()
        self.expect_refusal(pool, "switch", REFUSED, "server-3 is a spare that may have joined")
        pool.judge()

    def test_nodes_are_applied_during_and_after_a_rotation(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, etcd=True))
        for step, kind in zip(STEPS, ("server", "site", "site"), strict=True):
            keys(pool, step)
            hand_out(pool, *pool.nodes)
            new = pool.add_host(kind)
            give_own_keys(new)
            self.assertEqual([file.name for file in new.folder.iterdir()], ["etcd.yaml"])
            apply(pool)
            pool.until_map_is_read(*pool.running())
            join(pool, new)
            expect_all_served(pool)
        self.assertEqual([rejected(node) for node in pool.nodes], [0] * len(pool.nodes))
        pool.judge()

    def test_revoked_site_that_is_applied_and_added_again_stays_refused(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, etcd=True))
        stolen = pool.add_host("site")
        give_own_keys(stolen)
        apply(pool)
        join(pool, stolen)
        expect_all_served(pool)
        keys(pool, "revoke", stolen.name)
        hand_out(pool, *pool.servers, pool.upper)
        pool.kill(stolen)
        pool.command("remove", stolen, "--force")
        later = [pool.add_host("server"), pool.add_host("site")]
        give_own_keys(*later)
        apply(pool)
        join(pool, *later, stolen)
        self.expect_unheard(pool, stolen)
        hand_out(pool, *pool.nodes)
        expect_all_served(pool)
        pool.judge()

    def test_rotation_without_etcd_overlooks_no_applied_node(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, etcd=True))
        assert pool.etcd
        first, new = pool.servers[0], pool.add_host("server")
        give_own_keys(new)
        # The operator's folder learns nothing of this.
        pool.command("apply", wanted(pool), on=first)
        join(pool, new)
        pool.until_map_is_read(*pool.nodes)
        pool.etcd.stop()
        keys(pool, "stage")
        copy_to(*pool.nodes[:-1])
        pool.until("the others have it", lambda: all(node.metric("key_version") for node in pool.nodes[:-1]))
        self.expect_refusal(pool, "switch", REFUSED, "whose nodes this folder does not know")
        self.assertIn(
            "server-2 has other keys",
            ranpool("keys", "switch", first.folder, "--keys", KEYS, check=False).output,
        )
        for step in STEPS[1:]:
            copy_to(*pool.nodes)
            ranpool("keys", step, first.folder, "--keys", KEYS, "--wait", 60)
        pool.expect_service()
        self.assertEqual([rejected(node) for node in pool.nodes], [0] * len(pool.nodes))
        pool.judge()

    def test_old_master_lets_no_revoked_key_back_in_without_a_store(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2))
        office, stolen = pool.servers + pool.uppers, pool.sites[1]
        old_master = (KEYS / "master").read_text()
        keys(pool, "revoke", stolen.name)
        hand_out(pool, *office)
        pool.expect("it hears nobody", lambda: stolen.get("/readyz")[0] == 503)
        records = [node.folder / "withdrawn-keys.txt" for node in office]
        pool.until("it is recorded", lambda: all("revoked" in record.read_text() for record in records))
        heal = pool.cut_from_etcd(*office)
        for node in office:
            pool.power_off(node)
            file_of(node).write_text(old_master)
            pool.start(node)
            pool.expect("it refuses the revoked key", partial(rejected, node))
            if node is pool.upper:
                pool.expect("it says so", lambda: "its key file is old" in pool.upper.log())
                # It takes its turn only with the store.
                heal()
            pool.expect_service(50, pool.site)
        self.expect_unheard(pool, stolen)

    def return_after(self, steps: list[list[str]]) -> tuple[Pool, Node]:
        """A server is off through those commands, and starts with its old file. So does site-1."""
        pool = self.with_own_keys(Pool(sites=2, etcd=True))
        off = [pool.servers[0], pool.sites[1]]
        pool.kill(*off)
        for step in steps:
            keys(pool, *step)
            hand_out(pool, *pool.running())
        pool.start(off[0])
        pool.until("it runs", off[0].metrics)
        pool.allow(3, lambda: "its key file is old" in off[0].log())
        pool.start(off[1])
        return pool, off[0]

    def test_server_that_was_off_through_a_revocation_refuses_that_key(self) -> None:
        pool, _ = self.return_after([["revoke", "site-1"]])
        self.expect_unheard(pool, pool.sites[1])

    def test_server_that_was_off_through_a_rotation_refuses_the_retired_key(self) -> None:
        without = "--without=server-0,site-1"
        pool, server = self.return_after([["stage"], ["switch", without], ["retire", without]])
        heard = server.metric("datagrams_in_total")
        self.expect_unheard(pool, pool.sites[1])
        pool.allow(0.2)
        self.assertEqual(server.metric("datagrams_in_total"), heard)
        hand_out(pool, *pool.nodes)
        pool.expect("it is ready", lambda: server.get("/readyz")[0] == 200)

    def test_key_that_was_retired_in_a_stopped_pool_stays_refused(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=2, etcd=True))
        stolen = pool.sites[1]
        stolen_key = file_of(stolen).read_text()
        for step in STEPS[:2]:
            keys(pool, step)
            hand_out(pool, *pool.nodes)
        old_master = (KEYS / "master").read_text()
        keys(pool, "retire")
        pool.stop(*pool.nodes)
        copy_to(*pool.nodes)
        pool.start()
        pool.serve()
        pool.stop(*pool.nodes)
        for node in pool.servers + pool.uppers:
            file_of(node).write_text(old_master)
        file_of(stolen).write_text(stolen_key)
        pool.start()
        pool.expect_service(50, pool.site)
        self.expect_unheard(pool, stolen)

    def stopped_pool(self) -> tuple[Pool, str]:
        """And the option that passes over all its nodes."""
        pool = self.with_own_keys(Pool(servers=2, etcd=True))
        pool.stop(*pool.nodes)
        return pool, "--without=" + ",".join(node.name for node in pool.nodes)

    def expect_old_master_refused(self, pool: Pool) -> None:
        """The nodes have not been given the rotated keys yet."""
        server = pool.servers[0]
        old_master = file_of(server).read_text()
        copy_to(*pool.nodes)
        pool.start()
        pool.expect_service()
        pool.stop(server)
        file_of(server).write_text(old_master)
        pool.start(server)
        pool.expect("it refuses the old key", lambda: server.metrics() and server.metric("key_file_refused"))

    def test_key_that_was_rotated_in_a_stopped_pool_stays_refused(self) -> None:
        pool, without = self.stopped_pool()
        for _ in range(2):
            keys(pool, "stage")
            keys(pool, "switch", without)
            keys(pool, "retire", without)
        self.expect_old_master_refused(pool)

    def test_key_of_a_stopped_pool_is_not_retired_without_a_record(self) -> None:
        pool, without = self.stopped_pool()
        assert pool.etcd
        keys(pool, "stage")
        keys(pool, "switch", without)
        pool.etcd.stop()
        (pool.folder / "withdrawn-keys.txt").mkdir()
        self.assertIn("nothing has recorded", keys(pool, "retire", without, check=False).output)
        (pool.folder / "withdrawn-keys.txt").rmdir()
        self.assertIn("Run this step again", keys(pool, "retire", without).output)
        pool.etcd.start()
        pool.expect("it is recorded", lambda: "not recorded" not in keys(pool, "retire", without).output)
        self.expect_old_master_refused(pool)

    def test_key_that_was_retired_in_a_stopped_pool_is_refused_before_any_node_has_the_new_one(self) -> None:
        pool, without = self.stopped_pool()
        keys(pool, "stage")
        keys(pool, "switch", without)
        keys(pool, "retire", without)
        pool.start()
        self.assertFalse(pool.allow_service(1), "the retired key serves")

    def test_key_that_was_revoked_in_a_stopped_pool_is_refused_before_any_node_has_the_new_file(self) -> None:
        pool, _ = self.stopped_pool()
        keys(pool, "revoke", pool.site.name)
        pool.start()
        self.assertFalse(pool.allow_service(1), "the revoked key serves")

    def test_key_that_an_earlier_release_retired_stays_refused(self) -> None:
        pool, _ = self.stopped_pool()
        assert pool.etcd
        # All that a rotation under 0.7.0 leaves behind, which kept no record.
        pool.etcd.put("/withdrawn-keys", "")
        for node in pool.nodes:
            (node.folder / "withdrawn-keys.txt").unlink(missing_ok=True)
        shutil.rmtree(KEYS)
        KEYS.mkdir(0o700)
        (KEYS / "master").touch(0o600)
        (KEYS / "master").write_text(f"key {'5a' * 16}\nversion 3\n")
        ranpool("keygen", "--sites", 1, "--out", KEYS)
        self.expect_old_master_refused(pool)

    def test_wholly_new_key_serves_only_once_it_is_entered(self) -> None:
        pool = self.with_own_keys(Pool(servers=2))
        old_master = (KEYS / "master").read_text()
        shutil.rmtree(KEYS)
        ranpool("keygen", "--sites", 1, "--out", KEYS)
        self.expect_refusal(pool, "enter", REFUSED, "would be cut off")
        self.assertIn("another master key", keys(pool, "revoke", pool.site.name, check=False).output)
        pool.expect_service()
        pool.stop(*pool.nodes)
        copy_to(*pool.nodes)
        pool.start()
        self.assertFalse(pool.allow_service(0.3), "a key serves that the store does not name")
        pool.expect("it names the step", lambda: "ranpool keys enter" in pool.upper.log())
        keys(pool, "enter")
        pool.expect_service()
        server = pool.servers[0]
        pool.stop(server)
        file_of(server).write_text(old_master)
        pool.start(server)
        pool.expect("it refuses the old key", lambda: server.metrics() and server.metric("key_file_refused"))

    def test_revocation_from_an_older_copy_of_the_keys_undoes_none(self) -> None:
        pool = self.with_own_keys(Pool(servers=2, sites=3))
        office, (first, second) = pool.servers + pool.uppers, pool.sites[1:]
        shutil.copytree(KEYS, "backup")
        keys(pool, "revoke", first.name)
        hand_out(pool, *office)
        pool.expect("it hears nobody", lambda: first.get("/readyz")[0] == 503)
        shutil.copytree("backup", KEYS, dirs_exist_ok=True)
        # A command that could read the record would take the first revocation over.
        assert pool.etcd
        pool.etcd.stop()
        (pool.folder / "withdrawn-keys.txt").unlink()
        keys(pool, "revoke", second.name)
        pool.etcd.start()
        pool.until("etcd answers", pool.etcd.answers)
        copy_to(*office)
        pool.expect("all say that it is old", lambda: all(node.metric("key_file_refused") for node in office))
        self.expect_refusal(pool, "status", BEHIND, "server-0 has version 1, and refuses its file")
        self.expect_unheard(pool, first)
        keys(pool, "revoke", first.name)
        hand_out(pool, *office)

    def test_copy_of_a_shared_folder_overlooks_no_joined_spare(self) -> None:
        pool = Pool(servers=2, sites=2, spare_sites=1, etcd=False)
        spare, shared = pool.sites[1], shutil.copytree(pool.folder, pool.folder.with_name("shared"))
        for node in pool.nodes:
            node.folder = shared
        self.with_own_keys(pool)
        pool.command("add", f"{spare.name}={spare.address}", "--shared", on=pool.upper)
        pool.start(spare)
        pool.serve(50, spare)
        keys(pool, "stage")
        hand_out(pool, *pool.servers, pool.upper, pool.site)
        self.expect_refusal(pool, "switch", REFUSED, "site-1 is a spare that may have joined")

    def test_copied_answers_bring_no_step_of_a_rotation(self) -> None:
        pool = self.with_own_keys(Pool())
        absent, other = pool.servers[:2]
        pool.kill(absent)
        keys(pool, "stage")
        hand_out(pool, *pool.running())

        class Impostor(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(other.get(self.path)[1].replace(other.name, absent.name).encode())

        socketserver.TCPServer.allow_reuse_address = True
        with absent.host.inside():
            impostor = self.enterContext(socketserver.TCPServer((absent.host.address, absent.port), Impostor))
        threading.Thread(target=impostor.serve_forever).start()
        self.addCleanup(impostor.shutdown)
        self.expect_refusal(pool, "switch", REFUSED, "server-0 claims to have the keys, and cannot prove it")
