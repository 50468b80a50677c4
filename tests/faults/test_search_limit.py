"""How far a search's threads have run ahead must not decide how long it takes."""

import re

from harness import FaultTest
from harness.system import ranpool
from harness.tools import BROKEN


class SearchLimit(FaultTest):
    def test_search_cuts_down_no_more_failures_than_were_asked_for(self) -> None:
        planted = ("--kinds", "disasters", "--set", "planted_bug=no_third_copy")
        at_once = ("--seed", 20, "--schedules", 10, "--jobs", 10)
        ran = ranpool("search", *planted, *at_once, "--max-failures", 1, check=False)
        self.assertEqual(ran.status, BROKEN, ran.output)
        first, *others = re.findall(r"saved with (\d+) of its (\d+) events", ran.output)
        self.assertLess(int(first[0]), int(first[1]))
        self.assertEqual([kept for kept, _ in others], [drawn for _, drawn in others])
