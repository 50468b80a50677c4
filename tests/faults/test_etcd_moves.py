"""Nodes follow the map again soon after etcd is back, whatever became of their connections."""

from harness import FaultTest, Pool
from harness.host import Host
from harness.store import CERTIFICATE, PRIVATE_KEY, make_certificate
from harness.system import ROOT, spawn


class EtcdMoves(FaultTest):
    def test_etcd_over_https_comes_back_on_another_host(self) -> None:
        pool = self.use(Pool(etcd=False))
        old, new = (pool.network.add_host(name) for name in ("etcd-old", "etcd-new"))
        pool.network.announce()
        key, certificate = PRIVATE_KEY, CERTIFICATE
        make_certificate(f"DNS:etcd-1,IP:{old.address},IP:{new.address}")
        for folder in pool.folders():
            (folder / "etcd.yaml").write_text(f"endpoints: [https://etcd-1:2379]\nca_file: {certificate}\n")

        def serve_until_all_follow(host: Host) -> None:
            url = f"https://{host.address}:2379"
            words = ["--listen-client-urls", url, "--advertise-client-urls", url]
            words += [f"--key-file={key}", f"--cert-file={certificate}", f"--data-dir={ROOT / 'etcd'}"]
            etcd = spawn([*host.prefix()[:2], "etcd", *words], ROOT / "etcd.out", {"GOMAXPROCS": "2"})
            pool.network.resolve({"etcd-1": host})
            try:
                pool.expect("all follow", lambda: not any(n.metric("map_unreachable") for n in pool.nodes))
            finally:
                # No connection is closed.
                pool.network.plug([host], False)
                etcd.kill()
                etcd.communicate()

        pool.start()
        serve_until_all_follow(old)
        pool.until("all lack the map", lambda: all(node.metric("map_unreachable") for node in pool.nodes))
        serve_until_all_follow(new)

    def test_map_moves_from_the_folder_to_etcd(self) -> None:
        pool = self.use(Pool(sites=2, etcd=True))
        assert pool.etcd
        (pool.folder / "etcd.yaml").unlink()
        pool.command("remove", "site-1", "--force", "--shared")
        pool.etcd.write_settings(pool.folder)
        refused = pool.command("drain", "site-0", check=False)
        self.assertEqual(refused.status, 2, refused.output)
        self.assertIn("pool-map.json has a map", refused.output)

        pool.etcd.put("", (pool.folder / "pool-map.json").read_text())
        pool.start()
        pool.expect_service(20, pool.site)
        self.assertFalse(pool.sites[1].count("pass"), "the removed site got an ACK")

    def test_etcd_starts_once_without_its_data(self) -> None:
        pool = self.serving(Pool(etcd=True))
        assert pool.etcd
        etcd, turns = pool.etcd, f"/turns/{pool.epoch_s}000000000"
        etcd.stop()
        data = etcd.snapshot()
        etcd.restore(None)
        pool.until("the empty store gets a turn", lambda: '"number"' in etcd.text(turns))
        etcd.restore(data)
        pool.allow(0.4)
        pool.expect_service()
        pool.judge()
