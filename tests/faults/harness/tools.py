"""The commands that need no pool: scenarios in, verdicts out."""

import json
from pathlib import Path
from typing import Any

from .system import HarnessError, Ran, Word, ranpool

BROKEN, REFUSED = 1, 2

Json = dict[str, Any]


def write(name: str, text: str) -> Path:
    """In the test's folder."""
    path = Path(name)
    path.write_text(text, encoding="utf-8")
    return path


def read_json(path: str | Path) -> Json:
    content: Json = json.loads(Path(path).read_text(encoding="utf-8"))
    return content


def try_simulate(scenario: Word, *overrides: str, out: str = "out") -> Ran:
    sets = [word for override in overrides for word in ("--set", override)]
    return ranpool("simulate", scenario, *sets, "--threads", 1, "--out", out, "--force", check=False)


def simulate(scenario: Word, *overrides: str, out: str = "out") -> Json:
    """Its report, whether the promises held or not."""
    ran = try_simulate(scenario, *overrides, out=out)
    if ran.status not in (0, BROKEN):
        raise HarnessError(f"simulate: exit {ran.status}: {ran.output}")
    return read_json(f"{out}/report.json")


def history(folder: Word, kind: str) -> list[Json]:
    lines = ranpool("history", folder).output.splitlines()
    return [json.loads(line) for line in lines if f'"ev":"{kind}"' in line]


def size(scenario: Word, *options: Word) -> tuple[Ran, Json]:
    """With its answer, which is empty if it gave none. The sized scenario is size/sized.yaml."""
    answer = Path("size/size.json")
    answer.unlink(missing_ok=True)
    ran = ranpool("size", scenario, *options, "--jobs", 2, "--out", "size", check=False)
    print(ran.output)
    return ran, read_json(answer) if answer.exists() else {}
