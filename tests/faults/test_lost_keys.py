"""A command of `ranpool keys` is obeyed, though its folder of keys is a backup or the store has gone back."""

import shutil

from harness import FaultTest, Pool, ranpool
from harness.keys import KEYS, STEPS, copy_to, give_own_keys, hand_out, keys, rejected
from harness.tools import REFUSED


class LostKeys(FaultTest):
    def backed_up_pool(self, sites: int = 1) -> Pool:
        pool = Pool(etcd=True, sites=sites)
        give_own_keys(*pool.nodes)
        shutil.copytree(KEYS, "backup")
        return self.serving(pool)

    def take_the_backup(self) -> None:
        shutil.rmtree(KEYS)
        shutil.copytree("backup", KEYS)

    def until_copied(self, pool: Pool, word: str) -> None:
        records = [node.folder / "withdrawn-keys.txt" for node in pool.servers + pool.uppers]
        pool.until("the folders have it", lambda: all(word in record.read_text() for record in records))

    def lose_the_record(self, pool: Pool) -> None:
        """Only the folders of the nodes, which are stopped, still have it."""
        assert pool.etcd
        pool.stop(*pool.running())
        pool.etcd.put("/withdrawn-keys", "")
        (pool.folder / "withdrawn-keys.txt").unlink()

    def rotate(self, pool: Pool) -> None:
        for step in STEPS:
            keys(pool, step)
            hand_out(pool, *pool.nodes)
        self.until_copied(pool, "master")

    def expect_only_the_lost_key_refused(self, pool: Pool) -> None:
        off = pool.servers[2]
        copy_to(*(node for node in pool.nodes if node is not off))
        pool.start()
        pool.expect("it is refused", lambda: "its key file is old" in off.log().rpartition(" is up ")[2])
        pool.allow(0.2)
        pool.expect_service()

    def test_new_key_that_is_entered_in_an_emptied_store_prevails(self) -> None:
        pool = self.backed_up_pool()
        self.rotate(pool)
        self.lose_the_record(pool)
        shutil.rmtree(KEYS)
        ranpool("keygen", "--sites", 1, "--out", KEYS)
        keys(pool, "enter")
        self.expect_only_the_lost_key_refused(pool)

    def test_retired_key_is_refused_at_its_entry_or_else_prevails(self) -> None:
        pool = self.backed_up_pool()
        self.rotate(pool)
        pool.stop(*pool.nodes)
        self.take_the_backup()
        for verb in ("enter", "stage"):
            self.assertEqual(keys(pool, verb, check=False).status, REFUSED, verb)
        self.lose_the_record(pool)
        keys(pool, "enter")
        self.expect_only_the_lost_key_refused(pool)

    def test_entered_key_is_rotated_by_an_operator_who_can_read_no_record(self) -> None:
        pool = self.backed_up_pool()
        assert pool.etcd
        keys(pool, "enter")
        self.until_copied(pool, "master")
        pool.allow(0.2)
        pool.etcd.stop()
        (pool.folder / "withdrawn-keys.txt").unlink()
        self.rotate(pool)
        pool.expect_service()

    def test_revocation_from_a_backup_ends_the_key_in_use(self) -> None:
        pool = self.backed_up_pool()
        for loses_the_record in (False, True):
            keys(pool, "revoke", pool.site.name)
            hand_out(pool, *pool.nodes)
            pool.expect_service()
            self.take_the_backup()
            if loses_the_record:
                self.lose_the_record(pool)
            keys(pool, "revoke", pool.site.name)
            pool.start()
            pool.until("they run", lambda: all(node.metrics() for node in pool.nodes))
            pool.expect("it hears nobody", lambda: pool.site.get("/readyz")[0] == 503)
            self.assertFalse(pool.allow_service(0.3), "the revoked key serves")

    def test_command_from_a_backup_takes_over_the_revocations_that_it_lacks(self) -> None:
        pool = self.backed_up_pool(sites=2)
        for _ in range(3):
            keys(pool, "revoke", pool.sites[1].name)
        hand_out(pool, *pool.nodes)
        for command in (("revoke", pool.sites[0].name), ("stage",)):
            self.take_the_backup()
            keys(pool, *command)
            hand_out(pool, *pool.nodes)
        pool.expect_service()

    def test_retirement_that_wrote_no_file_can_be_repeated(self) -> None:
        pool = self.backed_up_pool()
        for step in STEPS[:2]:
            keys(pool, step)
            hand_out(pool, *pool.nodes)
        obstacle = KEYS / ".draft"
        (obstacle / "in-the-way").mkdir(parents=True)
        self.assertNotEqual(keys(pool, "retire", "--wait", "60", check=False).status, 0)
        shutil.rmtree(obstacle)
        pool.until(
            "the nodes know of it", lambda: all(node.metric("key_file_refused") for node in pool.servers)
        )
        keys(pool, "retire")
        hand_out(pool, *pool.nodes)
        pool.expect_service()

    def test_site_refuses_the_retired_key_before_it_has_its_file(self) -> None:
        pool = self.backed_up_pool()
        shut_out = pool.servers[2]
        kept = [node for node in pool.nodes if node is not shut_out]
        pool.cut_from_etcd(shut_out)
        keys(pool, "stage")
        for step in STEPS[1:]:
            hand_out(pool, *kept)
            keys(pool, step, "--without", shut_out.name, "--wait", "60")
        pool.expect("it refuses that server", lambda: rejected(pool.site))
        pool.expect_service()
