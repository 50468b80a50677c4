"""Each key of docs/scenarios.md has an effect or is refused, under each PHY (P137)."""

import re
import shutil
from pathlib import Path

from harness import FaultTest, ranpool
from harness.tools import BROKEN, REFUSED, read_json, simulate, size, try_simulate, write

MANUAL = Path(__file__).resolve().parents[2] / "docs/scenarios.md"
NETWORK = """duration_s: 0.04
sites: 3
carriers_per_site: 2
carrier: {prbs: 51, antennas: 2, users: 8}
pool: {servers: 4, cores_per_server: 2, uppers: 2}
traffic: {uplink_load: 0.3, downlink_load: 0.3}
"""
CRASH = "events=[{at_s: 0.02, do: kill, node: server-0}]"
UPPER_AWAY = ("duration_s=0.1", "events=[{at_s: 0.01, do: kill, node: upper-0, for_s: 0.08}]")
PILING_UP = (
    "duration_s=0.15",
    "sites=1",
    "pool.uppers=1",
    "carrier.prbs=273",
    "events=[{at_s: 0.001, do: pause, node: upper-0}]",
)
BUSY = "simulation.slowdown=10"
UPLOAD = "traffic.file=upload"

# Another value, and then the settings without which the key has nothing to act on.
CHANGES: dict[str, tuple[str, ...]] = {
    "seed": ("2",),
    "duration_s": ("0.05",),
    "sites": ("4",),
    "carriers_per_site": ("1",),
    "cells": ("cells.csv",),
    "carrier.prbs": ("24",),
    "carrier.scs_khz": ("15",),
    "carrier.users": ("3",),
    "carrier.antennas": ("4",),
    "carrier.ul_layers": ("2",),
    "carrier.dl_layers": ("3",),
    "carrier.block_check": ("crc",),
    "carrier.tdd": ("DU",),
    "channel.model": ("tdlc300",),
    "channel.doppler_hz": ("400",),
    "channel.offset_hz": ("500",),
    "channel.delay_ns": ("1000",),
    "radio.combining": ("radio",),
    "radio.hands_over": ("symbols", "carrier.tdd=DU", "fronthaul.gbps=1"),
    "radio.samples": ("time",),
    "radio.kept_mb": ("1", *PILING_UP),
    "harq.deadline_us": ("1000",),
    "harq.processes": ("2",),
    "harq.max_transmissions": ("1",),
    "harq.plan_lead_slots": ("4",),
    "harq.soft_state_ms": (
        "10",
        "events=[{at_s: 0.01, do: partition, nodes: [site-0, site-1, site-2], for_s: 0.02}]",
    ),
    "downlink.lead_slots": ("5",),
    "downlink.advance_us": ("900",),
    "pool.servers": ("3",),
    "pool.cores_per_server": ("1",),
    "pool.shards": ("1",),
    "pool.port_gbps": ("1",),
    "pool.domains": ("2",),
    "pool.uppers": ("1",),
    "pool.dus": ("true", "pool.uppers=3"),
    "pool.shared_storage": ("true", "simulation.shared_storage=false"),
    "pool.policy": ("dedicated", BUSY),
    "pool.placement": ("even", "sites=6"),
    "pool.silence_us": ("900", CRASH),
    "pool.held_mb": ("0.1", *UPPER_AWAY),
    "pool.sharing": ("false", BUSY),
    "pool.soft_state": ("none", CRASH),
    "pool.ack_after": ("disk",),
    "decoder.kind": ("tunable", "decoder.kind=ldpc"),
    "decoder.max_iterations": ("2",),
    "decoder.us_per_block": ("200",),
    "decoder.spread": ("0.9",),
    "spool.mb": ("off", *UPPER_AWAY),
    "spool.after_ms": ("5", *UPPER_AWAY),
    "spool.bound_ms": ("21", *UPPER_AWAY),
    "fronthaul.gbps": ("2",),
    "fronthaul.site_gbps": ("1",),
    "fronthaul.distance_km": ("30",),
    "fronthaul.buffer_kb": ("9", "fronthaul.gbps=2", "fronthaul.pacing=false"),
    "fronthaul.mtu": ("1500",),
    "fronthaul.transport": ("dpdk",),
    "fronthaul.pacing": ("false",),
    "fronthaul.compression": ("5",),
    "traffic.uplink_load": ("0.1",),
    "traffic.downlink_load": ("0.1",),
    "traffic.site_skew": ("0",),
    "traffic.user_skew": ("0",),
    "traffic.small_share": ("0.8",),
    "traffic.burst_slots": ("2",),
    "traffic.whole_pdsch_share": ("1",),
    "traffic.snr_db": ("[0, 3]",),
    "traffic.target_bler": ("0.01",),
    "traffic.user_stay_s": ("0.02",),
    "traffic.trace": ("trace.csv",),
    "traffic.file": ("upload",),
    "traffic.file_user": ("2", UPLOAD),
    "traffic.file_prbs": ("4", UPLOAD),
    "simulation.phy": ("real", "decoder.kind=ldpc", "simulation.phy=modelled"),
    "simulation.shared_storage": ("false", *UPPER_AWAY),
    "simulation.ends": ("witness",),
    "simulation.bundles": ("false",),
    "simulation.core_stalls": ("true",),
    "simulation.slowdown": ("3",),
    "simulation.stalls_per_s": ("50",),
    "simulation.stall_us": ("500", "simulation.stalls_per_s=50"),
    "disk.sync_us": ("200", "pool.ack_after=disk"),
    "disk.mb_per_s": ("50", "pool.ack_after=disk", "disk.sync_us=100"),
    "disk.delay_ms": ("50", *UPPER_AWAY),
    "disk.errors": ("0.9", *UPPER_AWAY),
    "planted_bug": (
        "no_third_copy",
        "spool.mb=off",
        "events=[{at_s: 0.02, do: reboot, node: servers, for_s: 0.005}]",
    ),
}
# A simulation has no wall clock, network card or node that is started by hand.
FOR_LIVE_NODES = {"time_scale": "3", "history.mb": "off", "fronthaul.vlan": "5", "fronthaul.priority": "5"}
# None is meant to change a simulated figure. tests/sim/fapi_test.cpp, tests/sizing and tests/rig/launch have
# them.
TESTED_ELSEWHERE = {"simulation.mac", "simulation.sized_for_cores", "fronthaul.driver"}

BEYOND_THE_MODEL = {
    "channel.doppler_hz",
    "channel.offset_hz",
    "channel.delay_ns",
    "radio.samples",
    "decoder.max_iterations",
}
TUNING = {"decoder.us_per_block", "decoder.spread"}


class ScenarioKeys(FaultTest):
    def figures(self, *overrides: str) -> object:
        """What was measured, without any setting. None if the last override is refused."""
        shutil.rmtree("out", ignore_errors=True)
        ran = try_simulate("net.yaml", *overrides)
        if ran.status == REFUSED:
            print(ran.output)
            self.assertIn(overrides[-1].split("=")[0].split(".")[-1], ran.output)
            return None
        self.assertIn(ran.status, (0, BROKEN), ran.output)
        if "simulation.ends=witness" in overrides:
            self.assertFalse(Path("out").exists())
            return ran.output
        report = read_json("out/report.json")
        return [report[part] for part in ("uplink", "downlink", "counters", "fronthaul", "pool_busy_s")]

    def change_each_key(self, phy: str, to_be_refused: set[str]) -> None:
        write("net.yaml", NETWORK)
        write("cells.csv", "site,prbs\n" + "".join(f"{site},24\n" for site in "AABBCC"))
        write("trace.csv", "slot,site,carrier,user,prbs,mcs\n10,0,0,0,20,10\n")
        write("upload", "x" * 20_000)
        before = {context: self.figures(phy, *context) for context in {each[1:] for each in CHANGES.values()}}
        self.assertNotIn(None, before.values())
        self.assertEqual(self.figures(phy), before[()], "two runs differ with no change")
        after = {
            key: self.figures(phy, *context, f"{key}={value}") for key, (value, *context) in CHANGES.items()
        }
        self.assertEqual([key for key in CHANGES if after[key] == before[CHANGES[key][1:]]], [], "no effect")
        # A simulation has no keys, so all that `pool.dus` does there is to forbid the shared storage.
        # All of its nodes start, so all that `pool.shared_storage` does there is to demand it.
        refused = {key for key in CHANGES if after[key] is None}
        self.assertEqual(refused, to_be_refused | {"pool.dus", "pool.shared_storage"})

    def test_each_key_under_the_real_phy(self) -> None:
        self.change_each_key("simulation.phy=real", TUNING)

    def test_each_key_under_the_modelled_phy(self) -> None:
        self.change_each_key("simulation.phy=modelled", TUNING | BEYOND_THE_MODEL)

    def test_each_key_under_the_tunable_decoder(self) -> None:
        self.change_each_key("decoder.kind=tunable", BEYOND_THE_MODEL)

    def test_each_key_for_live_nodes_reaches_their_files(self) -> None:
        def configured(override: str) -> list[str]:
            shutil.rmtree("pool", ignore_errors=True)
            ranpool("configure", write("net.yaml", NETWORK), "--out", "pool", "--set", override)
            text = "".join(
                Path("pool", name).read_text(encoding="utf-8") for name in ("pool.yaml", "network.yaml")
            )
            return [line.strip() for line in text.splitlines()]

        for key, value in FOR_LIVE_NODES.items():
            self.assertIn(f"{key.split('.')[-1]}: {value}", configured(f"{key}={value}"))

    def test_each_key_of_the_manual_is_changed(self) -> None:
        tables = MANUAL.read_text(encoding="utf-8").split("\n## Keys\n")[1].split("\n## ")[0]
        documented = set(re.findall(r"^\| `([\w.]+)` \|", tables, flags=re.MULTILINE))
        self.assertEqual(documented, {*CHANGES, *FOR_LIVE_NODES, *TESTED_ELSEWHERE})

    def test_tunable_decoder_fails_as_often_on_narrow_samples(self) -> None:
        """V1351."""
        narrow = ("duration_s=0.2", "carrier.ul_layers=2", "fronthaul.compression=5")
        tunable, ldpc = (
            simulate(write("net.yaml", NETWORK), *narrow, f"decoder.kind={kind}")["uplink"]["first_try_bler"]
            for kind in ("tunable", "ldpc")
        )
        self.assertGreater(ldpc, 0.2)
        self.assertAlmostEqual(tunable / ldpc, 1, delta=0.25)

    def test_offset_that_a_doppler_shift_takes_beyond_the_pilots(self) -> None:
        """V1355."""
        channel = ("carrier.scs_khz=15", "channel.offset_hz=500", "channel.doppler_hz=300")
        ran = try_simulate(write("net.yaml", NETWORK), *channel)
        self.assertEqual(ran.status, REFUSED)
        self.assertIn("doppler_hz", ran.output)

    def test_size_of_few_runs_says_that_it_may_be_too_small(self) -> None:
        """V1354."""
        ran, answer = size(write("net.yaml", NETWORK), "--runs", 3, "--seconds", 0.1)
        self.assertTrue(answer["held"])
        self.assertIn("It may be too small", ran.output)
