#!/usr/bin/env python3
"""Plays a seeded scenario of random faults, samples the servers' memory, and checks the record twice.

Example, ten minutes at true time on 9 idle cores: tests/audit/soak.py --out out/soak
"""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import audit
import memory
import schedule

FAULT_SETS = {
    "all": (),
    "no-site-stops": tuple(kind for kind in schedule.kinds() if kind not in schedule.SITE_STOPS),
    "covered": schedule.COVERED,
    "surges": ("surge",),
}


def play(program: Path, mode: str, plan: schedule.Plan, settings: Sequence[str], out: Path) -> list[str]:
    """Leaves the run in `out`, and returns the problems that show without a second look at its history."""
    out.mkdir(parents=True, exist_ok=True)
    drawn = out / "drawn.yaml"
    drawn.write_text(schedule.scenario_text(plan))
    command = [str(program), mode, str(drawn), "--out", str(out), *(f"--set={one}" for one in settings)]
    with subprocess.Popen(command) as launcher:
        samples = memory.watch(launcher)
    if launcher.returncode not in (0, 1):
        raise subprocess.CalledProcessError(launcher.returncode, command)
    if mode == "simulate":
        return []
    memory.save(samples, out / "memory.csv")
    figures, problems = memory.judge(samples)
    print("\n".join(figures))
    return problems if samples else ["no server's memory was sampled"]


def main() -> int:
    usual = schedule.Plan()
    parser = audit.common_options(__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder; ten minutes take about 6 GB")
    parser.add_argument("--simulate", action="store_true", help="use the simulator, not real processes")
    parser.add_argument("--seed", type=int, default=usual.seed)
    parser.add_argument(
        "--seconds", type=float, default=usual.duration_s, help="air time; default %(default)s"
    )
    parser.add_argument("--every", type=float, default=usual.every_s, help="seconds an episode; default 3")
    parser.add_argument("--sites", type=int, default=usual.sites)
    parser.add_argument("--servers", type=int, default=usual.servers)
    parser.add_argument(
        "--faults",
        choices=FAULT_SETS,
        default="all",
        help="no-site-stops needs one core fewer; covered: only what promise 5 covers",
    )
    parser.add_argument("--kill-any", action="store_true", help="server-0 may be killed and drained too")
    parser.add_argument("--power-cuts", action="store_true", help="every third episode stops several hosts")
    parser.add_argument("--blackouts", action="store_true", help="or all of them, which loses blocks")
    parser.add_argument(
        "--vary", action="store_true", help="the seed also picks churn, MTU and spool.after_ms"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for ranpool run")
    options = parser.parse_args()
    if not (options.sites >= 1 and options.servers >= 2 and 0 < options.every <= options.seconds):
        parser.error("it takes a site, two servers, and 0 < --every <= --seconds")
    settings = (schedule.draw_settings(options.seed) if options.vary else []) + options.set
    print("Settings:", " ".join(settings) or "the defaults", flush=True)
    plan = schedule.Plan(
        options.seed,
        options.seconds,
        options.every,
        options.sites,
        options.servers,
        FAULT_SETS[options.faults],
        options.kill_any,
        options.power_cuts,
        options.blackouts,
    )
    try:
        problems = play(
            options.program, "simulate" if options.simulate else "run", plan, settings, options.out
        )
        return audit.conclude(problems + audit.judge(options.program, options.out, options.on_time))
    except (OSError, subprocess.CalledProcessError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
