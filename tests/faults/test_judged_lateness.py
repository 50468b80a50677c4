"""CI's verdict on a case that is late."""

import subprocess
import sys

from harness import PROGRAM, FaultTest, HarnessError, open_bug
from harness.system import REPOSITORY
from harness.tools import write

CASES = REPOSITORY / "tests/cases"
LATE = """
duration_s: 0.3
sites: 8
pool: {servers: 3, cores_per_server: 1}
simulation: {phy: modelled}
events:
""" + "".join(f"  - {{at_s: 0.1, do: pause, node: server-{index}, for_s: 0.1}}\n" for index in range(3))


class JudgedLateness(FaultTest):
    @open_bug("C5")
    def test_case_that_misses_its_limit_of_lateness_fails(self) -> None:
        lines = (CASES / "live-server-backlog-ends.yaml").read_text().splitlines()
        case = write("sim-late.yaml", "\n".join(line for line in lines if line.startswith("# expect")) + LATE)

        def fails(*options: str) -> bool:
            command = [sys.executable, "-B", str(CASES / "expect.py"), "--program", str(PROGRAM), *options]
            return subprocess.run([*command, case], check=False).returncode != 0

        in_ci = fails()
        if not fails("--quiet-host"):
            raise HarnessError("the case is not late")
        self.assertTrue(in_ci, "with the options that CTest gives, it passes")
