"""A pool in two offices, with a member of etcd in each and one in a third place."""

import shutil
import subprocess

from harness import FaultTest, Host, Node, Pool, edit, now, stretched
from harness.growth import expect_all_follow, join, sharing, wanted
from harness.system import ROOT, spawn

OFFICES = "[{servers: 0-1, office: east}, {servers: 2-3, office: west}]"


class Members:
    """An etcd on these hosts, in place of the pool's own."""

    def __init__(self, pool: Pool, hosts: list[Host]) -> None:
        assert pool.etcd
        pool.etcd.stop()
        self.processes: dict[Host, subprocess.Popen[bytes]] = {}
        cluster = ",".join(f"{host.name}=http://{host.address}:2380" for host in hosts)
        for host in hosts:
            client, peer = f"http://{host.address}:2379", f"http://{host.address}:2380"
            options = [
                *("--name", host.name, "--data-dir", str(host.disk / "etcd"), "--initial-cluster", cluster),
                *("--listen-client-urls", client, "--advertise-client-urls", client),
                *("--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer),
            ]
            command = ["nsenter", f"--net=/run/netns/{host.name}", "etcd", *options]
            self.processes[host] = spawn([*command], ROOT / f"etcd-{host.name}.out", {"GOMAXPROCS": "2"})
        endpoints = ", ".join(f"http://{host.address}:2379" for host in hosts)
        for folder in pool.folders():
            (folder / "etcd.yaml").write_text(f"endpoints: [{endpoints}]\n")
        pool.until("etcd answers", lambda: pool.command("advance", 0, check=False).status == 0)

    def kill(self, *hosts: Host) -> None:
        for host in hosts or list(self.processes):
            process = self.processes.pop(host)
            process.kill()
            process.communicate()


def expect_served(pool: Pool, *uppers: Node) -> None:
    """Each site has ACKs and airs slots, and these nodes deliver its blocks."""
    since = now()

    def is_served(index: int, site: Node) -> bool:
        taken = [
            call for upper in uppers for call in upper.records("number", since=since) if call.place == index
        ]
        return min(len(taken), site.count("pass", since=since), site.count("air", since=since)) > 50

    pool.expect(f"{uppers} serve each site", lambda: all(is_served(*site) for site in enumerate(pool.sites)))


def expect_pairs_in_one_office(pool: Pool, count: int) -> None:
    pool.expect(
        f"each site has {count} pairs in one office",
        lambda: all(site.metric("pairs_in_one_office") == count for site in pool.sites),
    )


class Offices(FaultTest):
    def two_offices(self) -> tuple[Pool, Members, list[Node], list[Node]]:
        pool = self.use(sharing(Pool(servers=4, sites=2, uppers=2, settings={"pool.each_server": OFFICES})))
        east, west = [*pool.servers[:2], pool.uppers[0]], [*pool.servers[2:], pool.uppers[1]]
        third = pool.network.add_host("third")
        pool.network.announce()
        members = Members(pool, [east[0].host, west[0].host, third])
        self.addCleanup(members.kill)
        self.serving(pool)
        expect_served(pool, *pool.uppers)
        expect_pairs_in_one_office(pool, 0)
        return pool, members, east, west

    @stretched(20)
    def test_office_vanishes_with_its_disks_and_comes_back_new(self) -> None:
        # That of the first server, which breaks ties, and of etcd's first endpoint.
        pool, members, east, west = self.two_offices()
        pool.unplug(*east)
        members.kill(east[0].host)
        pool.power_off(*east)
        expect_served(pool, west[-1])
        expect_pairs_in_one_office(pool, 1)
        pool.expect(
            "the status tells of it",
            lambda: (
                "Office west has servers 2-3, and BOTH copies of sites 0-1"
                in pool.command("status", check=False).output
            ),
        )
        pool.command("remove", *east[:2], "--force")
        pool.until_map_is_read(*pool.running())
        expect_served(pool, west[-1])

        for node in east[:2]:
            shutil.rmtree(node.host.disk)
            pool.install(node.host)
        pool.plug(*east)
        pool.add(*east[:2])
        pool.start(*east)
        expect_pairs_in_one_office(pool, 0)
        pool.expect(
            "the sites go home", lambda: all(upper.metric("sites_held") == 1 for upper in pool.uppers)
        )
        expect_served(pool, *pool.uppers)
        pool.judge()

    @stretched(20)
    def test_offices_are_cut_from_each_other_and_healed(self) -> None:
        pool, _, east, west = self.two_offices()
        heal = pool.cut(east, west)
        expect_pairs_in_one_office(pool, 1)
        expect_served(pool, *pool.uppers)
        # Beyond the time after which the side without the first server would take sites.
        pool.allow(0.15)
        expect_served(pool, *pool.uppers)
        heal()
        expect_pairs_in_one_office(pool, 0)
        expect_served(pool, *pool.uppers)
        pool.judge()

    def test_two_domains_become_offices_under_load(self) -> None:
        pool = self.serving(Pool(servers=4, sites=2, settings={"pool.domains": 2}))
        added = pool.add_host("server")
        file = wanted(pool)
        places = "[{servers: [0, 2], office: east}, {servers: [1, 3, 4], office: west}]"
        edit(file, "domains: 2$", f"each_server: {places}")
        said = pool.command("apply", file).output
        self.assertIn("The office of servers 0, 2: east\nThe office of servers 1, 3, 4: west\n", said)
        expect_all_follow(pool)
        join(pool, added)
        pool.until_map_is_read(*pool.nodes)
        pool.serve()
        expect_pairs_in_one_office(pool, 0)
        pool.power_off(pool.servers[0], pool.servers[2])
        pool.expect_service()
        expect_pairs_in_one_office(pool, 1)
        pool.judge()

    def test_loss_in_a_domain_that_became_an_office_pages_for_any_program(self) -> None:
        pool = self.use(Pool(servers=4, settings={"pool.domains": 2}))
        pool.upper.turn(follows=0)
        self.serving(pool)
        file = wanted(pool)
        edit(file, "domains: 2$", "offices: 2")
        pool.command("apply", file)
        expect_all_follow(pool)
        east, west = pool.servers[::2], pool.servers[1::2]
        heal = pool.cut([pool.site, *east], [pool.upper, *west])
        expect_pairs_in_one_office(pool, 1)
        pool.serve()
        pool.destroy(*east)
        pool.power_off(pool.site)
        heal()
        pool.start()
        pool.expect("the loss pages", lambda: pool.upper.metric("runs_in_doubt") == 1)
        self.assertTrue(pool.ledger().missing())
