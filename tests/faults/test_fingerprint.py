"""Nodes whose settings must agree, and do not, have different fingerprints."""

import re
from pathlib import Path

from harness import FaultTest, HarnessError, edit, ranpool

CELLS = "site,prbs\na,273\na,51\nb,273\nb,106\n"


def fingerprint() -> str:
    output = ranpool("server", "pool", 0, "--dry-run").output
    if found := re.search(r"fingerprint:? (\w+)", output):
        return found[1]
    raise HarnessError(f"no fingerprint in: {output}")


class Fingerprint(FaultTest):
    def expect_another(self, file: str, pattern: str, replacement: str) -> None:
        Path("cells.csv").write_text(CELLS)
        Path("s.yaml").write_text(
            "{cells: cells.csv, time_scale: 10, pool: {servers: 3, cores_per_server: 1}}"
        )
        ranpool("configure", "s.yaml", "--out", "pool", "--no-switch")
        Path("pool/scenario.yaml").unlink()
        before = fingerprint()
        edit(Path("pool", file), pattern, replacement)
        self.assertNotEqual(fingerprint(), before)

    def test_nodes_differ_in_a_carriers_width(self) -> None:
        self.expect_another("pool.yaml", '"b",106', '"b",51')

    def test_nodes_differ_in_their_epoch(self) -> None:
        self.expect_another("network.yaml", r"^epoch_ns: \d+", "epoch_ns: 1700000000000000000")

    def test_nodes_differ_in_their_time_scale(self) -> None:
        self.expect_another("network.yaml", "^time_scale: 10$", "time_scale: 11")
