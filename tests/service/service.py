#!/usr/bin/env python3
"""Runs a pool whose slot 0 was 400 days ago, with nodes started by hand, on a small disk of its own.

It must carry traffic both ways throughout, its disk use and its resident, allocated and reserved memory must
be flat over the second half of the time, and every node must then restart on a full disk, with its state and
without. Exits with 1 if not.

Resident memory is the highest peak so far, and a stall of the host is a peak. So the run begins with the
worst one, and what is allocated is judged between peaks, where a leak shows and a backlog does not.

The disk is a tmpfs in a private mount namespace. Where the kernel allows none, the full disk is left out.
"""

import argparse
import contextlib
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from by_hand import NODES, SERVERS, SITES, Failure, Pool

DAY_S = 86_400
DEFAULT_HISTORY_MB = 32
DISK = "size=2g,nr_inodes=1000"
IN_NAMESPACE = "RANPOOL_SERVICE_IN_NAMESPACE"
MOST_GROWTH_MB, MOST_GROWTH_SHARE = 1, 0.02
SAMPLES = 20
SPOOL_MB = 64
STALL_S = 1
# Of two carriers' default `radio.kept_mb`, near where a site starts to refuse.
FULL_BYTES = 0.7 * 2 * 16 * 2**20
# A spool's open file fills to a 32nd of its size with blocks that a stall made late, and is then replaced.
MOST_SPOOLS_MB = SERVERS * 2 * SPOOL_MB / 32
FLOWS = [
    *((f"site-{n}", name) for n in range(SITES) for name in ("acked_total", "slots_aired_total")),
    ("upper-0", "delivered_total"),
]


def require_traffic(pool: Pool, when: str) -> None:
    """Each site's blocks are acknowledged and its slots aired, and the application gets blocks."""
    pool.wait_until(
        f"metrics {when}", lambda: all(pool.metric(node, "map_version") >= 0 for node in pool.ports)
    )
    before = {flow: pool.metric(*flow) for flow in FLOWS}
    pool.wait_until(f"traffic {when}", lambda: all(pool.metric(*flow) > before[flow] + 20 for flow in FLOWS))


def measure(pool: Pool) -> dict[str, float]:
    """In MB."""
    spools = pool.disk_mb("spool/server-*/*")
    disk = pool.disk_mb("**/*")
    return {
        "disk": disk,
        "disk but spools": disk - spools,
        "spools": spools,
        **{f"{node} allocated": pool.allocated_mb(node) for node in pool.ports},
        **{f"{node} reserved": pool.status_mb(node, "VmData") for node in NODES},
        **{f"{node} resident": pool.status_mb(node, "RssAnon|RssShmem") for node in NODES},
    }


def play_worst_peak(pool: Pool, time_scale: float) -> None:
    """Stalls each node, and the upper node until the sites' third copies are full."""
    sites = [f"site-{n}" for n in range(SITES)]
    for node in NODES:
        pool.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(STALL_S * time_scale)
        if node == "upper-0":
            pool.wait_until(
                "full third copies",
                lambda: all(pool.metric(site, "kept_bytes") > FULL_BYTES for site in sites),
            )
            time.sleep(STALL_S * time_scale)
        pool.processes[node].send_signal(signal.SIGCONT)
        require_traffic(pool, f"after {node} stalled")
    pool.wait_until("the backlog goes", lambda: pool.disk_mb("spool/server-*/*") <= MOST_SPOOLS_MB / 2)


def watch(pool: Pool, seconds: float, by_medians: bool) -> dict[str, list[float]]:
    """Each use at the end of each period, or its median over the period. Of what is allocated, the least."""
    periods: list[dict[str, float]] = []
    began, count = time.monotonic(), SAMPLES // 2 if by_medians else SAMPLES
    for period in range(1, count + 1):
        require_traffic(pool, "in service")
        samples = [measure(pool)]
        while time.monotonic() < began + seconds * period / count:
            time.sleep(seconds / count / 20)
            samples.append(measure(pool))
        periods.append({})
        for name in samples[0]:
            figures = [sample[name] for sample in samples]
            usual = statistics.median(figures) if by_medians else figures[-1]
            periods[-1][name] = min(figures) if name.endswith("allocated") else usual
    use = {name: [period[name] for period in periods] for name in periods[0]}
    for name, figures in use.items():
        print(f"{name:20}", *(f"{figure:7.2f}" for figure in figures))
    print(f"{pool.metric('upper-0', 'delivered_total'):.0f} blocks delivered", flush=True)
    return use


def growths(use: dict[str, list[float]]) -> list[str]:
    found = []
    for name, figures in use.items():
        if name == "spools":
            found += [f"the spools kept {max(figures):.1f} MB"] if max(figures) > MOST_SPOOLS_MB else []
            continue
        earlier, later = max(figures[: len(figures) // 2]), max(figures[len(figures) // 2 :])
        most = MOST_GROWTH_SHARE * earlier if name.startswith("disk") or name.endswith("resident") else 0
        if later > earlier + max(MOST_GROWTH_MB, most):
            found.append(f"{name} grew from {earlier:.1f} to {later:.1f} MB in the second half")
    return found


def require_clean_stop(pool: Pool) -> None:
    if statuses := {node: status for node, status in pool.stop().items() if status != 0}:
        raise Failure(f"exit statuses: {statuses}")


def require_bounded(pool: Pool, history_mb: float) -> None:
    for node in NODES:
        if (
            used := sum(path.stat().st_size for path in pool.folder.glob(f"history/{node}*")) / 2**20
        ) > history_mb:
            raise Failure(f"the history of {node} is {used:.2f} MB")


def require_trimmed_and_unchecked(pool: Pool) -> None:
    with tempfile.TemporaryDirectory() as out:
        gather = subprocess.run(
            [pool.program, "gather", pool.folder, "--out", out], capture_output=True, check=False
        )
    if gather.returncode != 2 or b"trimmed" not in gather.stderr:
        raise Failure(f"gather took a trimmed history: {gather.returncode}, {gather.stderr.decode()}")


def fill(disk: Path) -> None:
    """Takes every block and every inode, again and again, since histories give their room back."""
    filler = disk / "filler"
    filler.mkdir(exist_ok=True)
    with (filler / "blocks").open("ab", buffering=0) as blocks:
        for _ in range(5):
            with contextlib.suppress(OSError):
                while free := shutil.disk_usage(disk).free:
                    os.posix_fallocate(blocks.fileno(), blocks.seek(0, os.SEEK_END), max(4096, free // 2))
            with contextlib.suppress(OSError):
                while True:
                    tempfile.mkdtemp(dir=filler)
            time.sleep(0.05)


def restart_on_a_full_disk(pool: Pool, disk: Path) -> None:
    for node in NODES:
        pool.kill(node)
        fill(disk)
        pool.start(node)
        require_traffic(pool, f"after {node} restarted on a full disk")
        print(f"{node} restarted on a full disk", flush=True)
    if not all(pool.metric(node, "history_dropped_bytes_total") > 0 for node in pool.ports):
        raise Failure("a node does not count the history that it drops")

    for node in NODES:
        pool.kill(node)
    (pool.folder / "node-state").unlink()
    # The application keeps its ledgers: it could sync nothing new, and so would take no more blocks.
    for pattern in ("history", "facts", "spool/server-*"):
        for folder in pool.folder.glob(pattern):
            shutil.rmtree(folder)
    fill(disk)
    for node in NODES:
        pool.start(node)
    require_traffic(pool, "after all restarted on a full disk with no state")
    if not all(pool.metric(node, "state_unsaved") == 1 for node in pool.ports):
        raise Failure("a node does not say that its state is not saved")
    print("all restarted on a full disk, with no state", flush=True)

    shutil.rmtree(disk / "filler")
    pool.wait_until(
        "histories resume", lambda: all(pool.metric(node, "history_bytes") > 4096 for node in pool.ports)
    )


def serve(options: argparse.Namespace, work: Path) -> None:
    disk = work / "disk"
    disk.mkdir()
    own_disk = IN_NAMESPACE in os.environ
    if own_disk:
        subprocess.run(["mount", "-t", "tmpfs", "-o", DISK, "none", disk], check=True)
    start_at = int(time.time() - options.days * DAY_S * options.time_scale)
    settings = ["duration_s=forever", f"time_scale={options.time_scale}", "carriers_per_site=2"]
    settings += ["pool.cores_per_server=1", f"spool.mb={SPOOL_MB}", "traffic.user_stay_s=5", *options.set]
    if options.history_mb:
        settings.append(f"history.mb={options.history_mb}")
    pool = Pool(options.program, disk / "pool", work, start_at, settings)
    try:
        for node in NODES:
            pool.start(node)
        pool.init()
        if not options.no_trend:
            require_traffic(pool, "at the start")
            play_worst_peak(pool, options.time_scale)
        use = watch(pool, options.seconds, by_medians=options.no_trend)
        grown = growths(
            {name: use[name] for name in ("disk but spools", "spools")} if options.no_trend else use
        )
        require_clean_stop(pool)
        require_bounded(pool, options.history_mb or DEFAULT_HISTORY_MB)
        require_trimmed_and_unchecked(pool)
        if own_disk:
            for node in NODES:
                pool.start(node)
            require_traffic(pool, "after a stop")
            restart_on_a_full_disk(pool, disk)
        else:
            print("No mount namespace is allowed here, so the full disk was NOT tried.")
        if grown:
            raise Failure("; ".join(grown))
    except Failure:
        for node in NODES:
            print(*(work / node).read_text().splitlines()[-8:], sep="\n")
        raise
    finally:
        pool.stop()
        if own_disk:
            subprocess.run(["umount", disk], check=True)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/ranpool")
    parser.add_argument(
        "--seconds", type=float, default=1200, help="wall time; the histories must fill in half of it"
    )
    parser.add_argument("--days", type=float, default=400, help="air time since slot 0")
    parser.add_argument("--time-scale", type=float, default=1)
    parser.add_argument("--history-mb", type=float, help="in place of the default")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="as for ranpool configure"
    )
    parser.add_argument(
        "--no-trend", action="store_true", help="too short a time to judge memory or peaks by"
    )
    options = parser.parse_args()

    unshare = ["unshare", "--map-root-user", "--mount"]
    if IN_NAMESPACE not in os.environ and subprocess.run([*unshare, "true"], check=False).returncode == 0:
        os.execvpe(unshare[0], [*unshare, sys.executable, "-B", *sys.argv], os.environ | {IN_NAMESPACE: "1"})
    try:
        with tempfile.TemporaryDirectory() as work:
            serve(options, Path(work))
    except Failure as failure:
        print(f"FAILED: {failure}")
        return 1
    print("Passed.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
