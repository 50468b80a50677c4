"""The units' command lines run on a host that is set up as the manual says (P95)."""

import os
import re
import shlex
import signal
from pathlib import Path

from harness import FaultTest, Pool, ranpool, run
from harness.system import REPOSITORY, Ran
from harness.tools import write

SMALL = "duration_s: forever\nsites: 1\ncarriers_per_site: 1\npool: {servers: 2, cores_per_server: 1}\n"


def unit(name: str) -> str:
    return (REPOSITORY / "deploy/systemd" / name).read_text()


def setting(text: str, key: str) -> str:
    return str(re.findall(rf"^{key}=(.*)$", text, re.MULTILINE)[0])


def dry_run(text: str, variables: dict[str, str]) -> Ran:
    line = re.sub(r"\$(\w+)", lambda word: variables.get(word[1], ""), setting(text, "ExecStart"))
    places = {"%i": "0", "/var/lib/ranpool": "pool", "/etc/ranpool/keys": "keys", "/run/ranpool": "state"}
    for there, here in places.items():
        line = line.replace(there, here)
    return ranpool(*line.split()[1:], "--dry-run", check=False)


class Units(FaultTest):
    def setUp(self) -> None:
        super().setUp()
        run("ip", "link", "set", "lo", "up")
        ranpool("configure", write("net.yaml", SMALL), "--out", "pool")
        Path("state").mkdir()

    def test_units_wait_for_the_mounts_of_their_folders(self) -> None:
        below: dict[str, list[str]] = {"server": [], "site": [], "upper": ["spool", "shared-ledgers"]}
        for kind, names in below.items():
            text = unit(f"ranpool-{kind}@.service")
            waited = " ".join(re.findall(r"^RequiresMountsFor=(.*)$", text, re.MULTILINE)).split()
            for folder in "/var/lib/ranpool", "/etc/ranpool/keys", *(f"/var/lib/ranpool/{n}" for n in names):
                self.assertIn(folder, waited)

    def test_server_unit_waits_for_its_spools_mount_and_runs_without_it(self) -> None:
        text = unit("ranpool-server@.service")

        def words(key: str) -> list[str]:
            return " ".join(re.findall(rf"^{key}=(.*)$", text, re.MULTILINE)).split()

        for key in "Wants", "After":
            self.assertIn("var-lib-ranpool-spool.mount", words(key))
        self.assertNotIn("/var/lib/ranpool/spool", words("RequiresMountsFor"))

    def test_units_slow_a_crash_loop_down_and_no_other_start(self) -> None:
        write("sleep", '#!/bin/sh\necho "$1"\n')
        Path("sleep").chmod(0o755)

        def step(kind: str, key: str, result: str = "") -> str:
            line = setting(unit(f"ranpool-{kind}@.service"), key).lstrip("-").replace("$$", "$")
            words = shlex.split(line.replace("/run/ranpool", "state").replace("%n", kind))
            return run("env", f"PATH=.:{os.environ['PATH']}", f"SERVICE_RESULT={result}", *words).output

        for kind in "upper", "site":
            for end in "success", "an hour", "success":
                pauses = []
                for _ in range(35):
                    pauses.append(int(step(kind, "ExecCondition")))
                    step(kind, "ExecStopPost", "signal")
                self.assertEqual(pauses, [0] * 32 + [1, 2, 3])
                if end == "an hour":
                    run("touch", "-d", "-62 minutes", *Path("state").iterdir())
                step(kind, "ExecStopPost", end)

    def test_switchs_unit_needs_no_key(self) -> None:
        ran = dry_run(unit("ranpool-switch.service"), {})
        self.assertEqual(ran.status, 0, ran.output)

    def test_servers_spool_option_leaves_an_upper_node_alone(self) -> None:
        ranpool("keygen", "--out", "keys", "--sites", 1)
        server, upper = unit("ranpool-server@.service"), unit("ranpool-upper@.service")
        variable = re.findall(r"(\w+) can name a --spool", server)[0]
        is_shared = setting(server, "EnvironmentFile") == setting(upper, "EnvironmentFile")
        ran = dry_run(upper, {variable: "--spool disk"} if is_shared else {})
        self.assertEqual(ran.status, 0, ran.output)

    def test_units_take_a_folder_from_root_and_from_nobody_else(self) -> None:
        own, others = 65534, 65533
        as_own = "setpriv", f"--reuid={own}"
        if run(*as_own, "true", check=False).status != 0:
            self.skipTest("only root can be two users")
        for file in (REPOSITORY / "deploy/systemd").iterdir():
            text = file.read_text()
            self.assertNotRegex(text, r"(?m)^StateDirectory=")
            text = text.replace("/var/lib/ranpool", "pool").replace("${USER}", "nobody")
            take, check = map(shlex.split, re.findall(r"^ExecStartPre=[-+]*(.*)$", text, re.MULTILINE))
            for owner, then, status in (0, own, 0), (others, others, 2):
                run("chown", "-R", owner, "pool")
                run(*take)
                self.assertEqual(os.stat("pool/pool.yaml").st_uid, then)
                self.assertEqual(run(*as_own, *check, check=False).status, status)

    def test_service_runs_on_after_a_hangup(self) -> None:
        pool = Pool(servers=2)
        for server in pool.servers:
            server.wrapper = ["sh", "-c", 'SYSTEMD_EXEC_PID=$$ exec "$@"', "systemd"]
        self.serving(pool)
        pool.servers[0].send(signal.SIGHUP)
        pool.allow(0.4)
        pool.expect_service()
