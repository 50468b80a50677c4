"""Usage: why_failed.py LOG...

Prints the lines that say why each test failed, from CTest's output, for the end of scripts/test.
"""

import re
import sys
from pathlib import Path

# A reader may get only so much of a long log's end.
MOST_CHARACTERS = 1800
LEAST_FOR_EACH = 200
RESULT = re.compile(r" *\d+/\d+ Test +#\d+: (\S+).*[. ]\.(?:\*\*\*)?([^.]*?) +[\d.]+ sec$")
AFTER_A_TEST = re.compile(r" +Start +\d+: |\d+% tests passed")
# A pattern, and how many lines count from one that has it. The first kind that a test has is shown.
DECISIVE = (
    (r"^SUMMARY: \w+Sanitizer|: runtime error: ", 1),
    (r": Failure$", 7),
    (r'^  File ".*/test_\w+\.py"|^[\w.]*(Error|Exception)\b', 1),
    (r" BROKEN |^THE BUG NEVER SHOWED|^NOT PLAYED|^Missed slots |^FAILED: ", 1),
)


def failures(log: str) -> list[tuple[str, list[str]]]:
    """Each failed test's name and outcome, with its output."""
    found: list[tuple[str, list[str]]] = []
    output: list[str] = []
    for line in log.splitlines():
        if (result := RESULT.match(line)) or AFTER_A_TEST.match(line):
            output = []
            if result and result[2].strip() not in ("Passed", "Skipped"):
                found.append((f"{result[1]} ({result[2].strip()})", output))
        elif line.strip():
            output.append(line)
    return found


def decisive(output: list[str]) -> list[str]:
    for pattern, count in DECISIVE:
        starts = [at for at, line in enumerate(output) if re.search(pattern, line)]
        if starts:
            shown = sorted({at for start in starts for at in range(start, min(start + count, len(output)))})
            # The command that a shell traced last.
            return [line for line in output if re.match(r"\++ ranpool ", line)][-1:] + [
                output[at] for at in shown
            ]
    return output[-4:]


def main(logs: list[Path]) -> None:
    failed = [one for log in logs if log.exists() for one in failures(log.read_text(errors="replace"))]
    for title, output in failed:
        lines = [
            re.sub(r"/\S*/(?=tests/|src/)|, in test_\w+", "", " ".join(line.split()))
            for line in decisive(output)
        ]
        print("\n  ".join([f"Why {title}:", *lines])[: max(MOST_CHARACTERS // len(failed), LEAST_FOR_EACH)])


if __name__ == "__main__":
    main([Path(name) for name in sys.argv[1:]])
