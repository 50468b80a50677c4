"""A command that writes to a folder deletes nothing there that may be a last copy."""

from pathlib import Path

from harness import FaultTest, Pool, ranpool, run

TRIAL = """
duration_s: 0.01
time_scale: 20
sites: 1
carriers_per_site: 1
pool: {servers: 3, cores_per_server: 1}
"""


def trial(more: str = "") -> Path:
    path = Path("trial.yaml")
    path.write_text(TRIAL + more)
    return path


def leave_blocks_in_the_spools(pool: Pool) -> None:
    pool.start()
    pool.serve()
    pool.stop(pool.upper)
    pool.serve()
    pool.until_spooled()


class OutputFolders(FaultTest):
    def force_onto_a_deployment(self, verb: str, is_running: bool) -> None:
        pool = self.use(Pool(one_host=True))
        for node in pool.nodes:
            node.state = pool.folder
        leave_blocks_in_the_spools(pool)
        if not is_running:
            pool.stop(*pool.nodes)
        files = [pool.folder / "node-state", *pool.folder.glob("spool/*/*")]
        settings = {path: path.read_bytes() for path in pool.folder.glob("*.yaml")}
        ranpool(verb, trial(), "--out", pool.folder, "--force", check=False)
        self.assertEqual([path for path in files if not path.exists()], [])
        self.assertEqual([path for path, text in settings.items() if path.read_bytes() != text], [])
        pool.power_off(*pool.nodes)
        pool.start()
        pool.judge(may_alarm=True)

    def test_simulate_keeps_the_users_own_charts(self) -> None:
        charts = Path("out/charts.json")
        charts.parent.mkdir()
        charts.write_text("mine")
        ranpool("simulate", trial(), "--out", "out", check=False)
        self.assertEqual(charts.read_text(), "mine")

    def test_configure_is_forced_onto_a_stopped_deployment(self) -> None:
        self.force_onto_a_deployment("configure", is_running=False)

    def test_simulate_is_forced_onto_a_running_deployment(self) -> None:
        self.force_onto_a_deployment("simulate", is_running=True)

    def test_run_writes_where_a_pool_has_its_spools(self) -> None:
        pool = self.use(Pool())
        data = Path("data").resolve()
        data.mkdir()
        for server in pool.servers:
            server.options = ["--spool", data / "spool"]
        leave_blocks_in_the_spools(pool)
        ranpool("run", trial(), "--out", data, check=False)
        pool.power_off(*pool.nodes)
        pool.start()
        pool.judge(may_alarm=True)

    def test_run_is_played_again_in_place(self) -> None:
        Path("photo.bin").write_bytes(bytes(range(256)) * 8)
        ranpool("simulate", trial("traffic: {file: photo.bin}"), "--out", "run")
        Path("photo.bin").unlink()
        inputs = list(Path("run").glob("scenario.*"))
        ranpool("simulate", "run/scenario.yaml", "--set", "seed=2", "--out", "run", "--force", check=False)
        self.assertEqual([path for path in inputs if not path.exists()], [])

    def test_configure_is_forced_onto_a_folder_with_the_operators_keys(self) -> None:
        hosts = ["--servers", "10.9.0.1,10.9.0.2", "--sites", "10.9.0.3", "--uppers", "10.9.0.4"]
        configure = ["configure", str(trial()), "--out", "pool", "--no-switch", *hosts]
        ranpool(*configure)
        ranpool("keygen", "--out", "pool/node-keys", "--sites", 1)
        keys = {path: path.read_bytes() for path in Path("pool/node-keys").iterdir()}
        ranpool(*configure, "--force")
        self.assertEqual({path: path.read_bytes() for path in Path("pool/node-keys").glob("*")}, keys)

    def test_configure_that_was_cut_off_is_repeated(self) -> None:
        for files in range(3, 100):
            disk = Path(f"disk-{files}")
            disk.mkdir()
            run("mount", "-t", "tmpfs", "-o", f"nr_inodes={files}", "disk", disk)
            configure = "configure", trial(), "--out", disk / "pool"
            if ranpool(*configure, check=False).status == 0:
                break
            run("mount", "-o", "remount,nr_inodes=1000", disk)
            ran = ranpool(*configure, "--force", check=False)
            self.assertEqual(ran.status, 0, ran.output)
            ranpool("site", disk / "pool", 0, "--dry-run")
        self.assertGreater(files, 10)
