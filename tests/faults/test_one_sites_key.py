"""A site's key speaks for that site alone, and its revocation ends all that it did."""

import re

from harness import FaultTest, Node, Pool, edit, now
from harness.keys import KEYS, STEPS, copy_to, file_of, give_own_keys, hand_out, keys
from harness.peer import Datagram, FaultySite, hand_to, id_of, tap

PING = 114
PLACES = 4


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
