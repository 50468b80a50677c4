"""Prints a regular expression for the fault tests that demand no page, which a stall must not raise either.

Those are the unmarked ones that judge with no excuse, or assert that no page stands, if only in a helper.
"""

import ast
import re
from pathlib import Path

DEMAND = re.compile(
    r"\.judge\((may_be_late=True)?\)|assertFalse\(.*\.(alarms|pages)\b|\.(alarms|pages)\(.*\), \[\]\)"
)


def demands_no_page(name: str, sources: dict[str, str], seen: set[str]) -> bool:
    seen.add(name)
    called = set(re.findall(r"(\w+)\(", sources[name])) & sources.keys()
    return bool(DEMAND.search(sources[name])) or any(
        demands_no_page(other, sources, seen) for other in called - seen
    )


def main() -> None:
    names = []
    for file in sorted(Path(__file__).parent.glob("test_*.py")):
        functions = [
            node for node in ast.walk(ast.parse(file.read_text())) if isinstance(node, ast.FunctionDef)
        ]
        sources = {function.name: ast.unparse(function) for function in functions}
        for name, source in sources.items():
            if (
                name.startswith("test_")
                and "@open_bug" not in source
                and demands_no_page(name, sources, set())
            ):
                names.append(name.removeprefix("test_"))
    print(rf"^faults\.({'|'.join(names)})$")


if __name__ == "__main__":
    main()
