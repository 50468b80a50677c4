"""Input does what it says, or is refused at once with the cause (P118 to P123, P127)."""

from pathlib import Path

from harness import PROGRAM, FaultTest, ranpool, run
from harness.tools import REFUSED, read_json, try_simulate, write

POOL = "pool: {servers: 3, cores_per_server: 2}\n"


class SmallInputs(FaultTest):
    def test_partition_of_the_switch(self) -> None:
        cut = "events: [{at_s: 0.02, do: partition, nodes: [switch], for_s: 0.05}]\n"
        ran = try_simulate(write("net.yaml", f"duration_s: 0.1\nsites: 2\n{POOL}{cut}"))
        if ran.status == REFUSED:
            self.assertIn("switch", ran.output)
        else:
            self.assertGreater(read_json("out/report.json")["uplink"]["missed"], 0)

    def test_cells_in_the_scenarios_text_say_what_is_left_out(self) -> None:
        cells = "cells: |\n  site,bandwidth_mhz\n  A,20\n  Total,20\n"
        self.assertIn("Left out", try_simulate(write("net.yaml", f"duration_s: 0.01\n{POOL}{cells}")).output)

    def test_load_that_a_saved_sheet_overrides(self) -> None:
        write("cells.csv", "site,bandwidth_mhz\nA,20\n")
        try_simulate(write("net.yaml", f"duration_s: 0.01\n{POOL}cells: cells.csv\n"), out="saved")
        ran = try_simulate("saved/scenario.yaml", "traffic.uplink_load=0.25")
        if ran.status == REFUSED:
            self.assertIn("uplink_load", ran.output)
        else:
            self.assertAlmostEqual(read_json("out/report.json")["uplink"]["scenario_load"], 0.25)

    def test_override_that_a_sheet_or_trace_leaves_idle(self) -> None:
        write("cells.csv", "site,bandwidth_mhz,antennas,ul_prb_util,dl_prb_util\nA,20,1,5%,5%\nB,20,1,5%,\n")
        write("trace.csv", "slot,site,carrier,user,prbs,mcs\n0,0,0,0,2,4\n")
        sheet = write("sheet.yaml", "cells: cells.csv\ntraffic: {downlink_load: 0.1}\n")
        trace = write("trace.yaml", "traffic: {trace: trace.csv}\n")
        idle = [
            (sheet, "traffic.uplink_load=0.25"),
            (sheet, "carrier.prbs=106"),
            (sheet, "carrier.antennas=2"),
        ]
        for scenario, override in *idle, (sheet, "traffic.site_skew=1"), (trace, "traffic.uplink_load=0.25"):
            ran = ranpool("scenario", scenario, "--set", override, check=False)
            self.assertEqual(ran.status, REFUSED, override)
            self.assertIn(override, ran.output)
        # These fill an empty value and a missing column.
        for override in "traffic.downlink_load=0.25", "fronthaul.distance_km=7":
            self.assertNotEqual(
                ranpool("scenario", sheet, "--set", override).output, ranpool("scenario", sheet).output
            )

    def test_index_with_a_leading_zero(self) -> None:
        run("ip", "link", "set", "lo", "up")
        scenario = write("net.yaml", "sites: 12\npool: {servers: 12, cores_per_server: 1}\n")
        ranpool("configure", scenario, "--out", "pool")
        ran = ranpool("server", "pool", "010", "--dry-run", check=False)
        self.assertIn("010" if ran.status == REFUSED else "server-10", ran.output)

    def test_address_book_with_two_epochs_or_none(self) -> None:
        run("ip", "link", "set", "lo", "up")
        ranpool("configure", write("net.yaml", "sites: 1\n" + POOL), "--out", "pool")
        book = Path("pool/network.yaml")
        others = [line for line in book.read_text().splitlines() if not line.startswith("epoch_ns")]
        for count in 2, 0:
            with self.subTest(count):
                epochs = [f"epoch_ns: 170000000{n}000000000" for n in range(count)]
                book.write_text("\n".join([*others, *epochs, ""]))
                ran = ranpool("server", "pool", 0, "--dry-run", check=False)
                self.assertEqual(ran.status, REFUSED, ran.output)
                self.assertIn("epoch_ns", ran.output)

    def test_simulated_block_that_outlasts_its_window(self) -> None:
        slow = "time_scale: auto\ndecoder: {kind: tunable, us_per_block: 5000}\n"
        ran = try_simulate(write("net.yaml", f"duration_s: 0.02\nsites: 1\n{POOL}{slow}"))
        self.assertEqual(ran.status, REFUSED, ran.output)

    def test_too_many_events_once_each_server_has_its_own(self) -> None:
        pauses = [
            f"  - {{at_s: {n / 10000}, do: pause, node: servers, for_s: 0.00001}}\n" for n in range(251)
        ]
        head = "duration_s: 0.03\nsites: 1\npool: {servers: 40, cores_per_server: 1}\nevents:\n"
        ran = try_simulate(write("net.yaml", head + "".join(pauses)))
        self.assertFalse(ran.status == REFUSED and Path("out/history").exists(), "refused after the run")

    def test_search_with_no_end(self) -> None:
        search = ("search", "--schedules", "1", "--jobs", "1", "--set", "duration_s=forever")
        ran = run("timeout", "--kill-after", 1, 10, PROGRAM, *search, check=False)
        self.assertEqual(ran.status, REFUSED, ran.output)

    def test_upgrade_of_a_folder_with_no_scenario(self) -> None:
        ranpool("configure", write("net.yaml", f"sites: 2\n{POOL}"), "--out", "pool")
        Path("pool/scenario.yaml").unlink()
        self.assertIn("pool.yaml: up to date", ranpool("upgrade", "pool").output)
        write("pool/pool.yaml", "sites: many\n")
        self.assertEqual(ranpool("upgrade", "pool", check=False).status, REFUSED)

    def test_upgrade_after_a_reboot_has_taken_the_state(self) -> None:
        ranpool("configure", write("net.yaml", f"sites: 2\n{POOL}"), "--out", "pool")
        Path("pool/pool.yaml").unlink()
        self.assertIn("pool.yaml: written", ranpool("upgrade", "pool", "--state", "gone").output)
        Path("link").symlink_to("gone")
        Path("pool/scenario.yaml").unlink()
        for state in "gone/", "gone/site-0", "link":
            self.assertIn(f"no folder {state}", ranpool("upgrade", "pool", "--state", state).output)
        self.assertFalse(Path("gone").exists())
        self.assertEqual(ranpool("upgrade", "pool", "--state", "net.yaml", check=False).status, REFUSED)

    def test_force_deletes_no_input(self) -> None:
        Path("out").mkdir()
        for name in "pool.yaml", "network.yaml", "alerts.yml":
            with self.subTest(name):
                own = write(f"out/{name}", f"duration_s: 0.01\nsites: 1\n{POOL}")
                ran = try_simulate(own)
                self.assertTrue(own.exists())
                own.unlink()
                self.assertIn("is your own", ran.output)

    def test_size_names_a_trace_that_overfills_its_carriers(self) -> None:
        rows = "".join(f"{slot % 20},0,0,4601,100,20\n" for slot in range(1000))
        write("trace.csv", "slot,site,carrier,rnti,prbs,mcs\n" + rows)
        write("net.yaml", "sites: 1\ncarriers_per_site: 1\nduration_s: 0.5\ntraffic: {trace: trace.csv}\n")
        ran = ranpool("size", "net.yaml", "--quick", check=False)
        self.assertEqual(ran.status, REFUSED)
        self.assertIn("the trace asks site 0 for 18.3 times the PRBs", ran.output)
