"""A program that runs a node twice on one Pool is told of what was applied in between (W2304)."""

import re
from pathlib import Path

from harness import FaultTest, Pool
from harness.system import BUILD


class SecondRun(FaultTest):
    def test_program_is_told_of_a_change_that_is_taken_back_between_its_runs(self) -> None:
        pool = self.use(Pool(one_host=True))
        upper = pool.upper
        upper.other_command = [BUILD / "tests/faults/faults_two_runs", upper.folder, upper.keys, upper.state]
        pool.start(*pool.servers, upper)
        pool.until("it takes its turn", lambda: upper.metrics() and not upper.metric("awaits_turn"))
        original = (pool.folder / "pool.yaml").read_text()
        for prbs in 106, 51:
            Path("new.yaml").write_text(re.sub(r"\bprbs: \d+", f"prbs: {prbs}", original))
            pool.command("apply", "new.yaml")
            pool.until("the first run ends", lambda: "the first run has ended" in upper.log())
        assert upper.process and upper.process.stdin
        upper.process.stdin.write(b"\n")
        pool.expect("it is told", lambda: "told of 51 PRBs" in upper.log())
