"""Runs clang-tidy for scripts/lint, and remembers which files were clean.

A file is checked again after a change to it, to what it includes, or to its flags, .clang-tidy or clang-tidy.
Paths are kept relative to the checkout, so checkouts in different folders share what is remembered.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "ranpool", "tidy")
KEPT_S = 30 * 24 * 3600
STARTED = time.time()
# With -H it lists each file that it reads, after one dot for each level of inclusion.
TIDY = ["clang-tidy-14", "--quiet", "--extra-arg=-Wno-unknown-warning-option", "--extra-arg=-H"]
INCLUDED = re.compile(r"^\.+ (.+)\n", re.MULTILINE)


def digest(*parts: object) -> str:
    return hashlib.sha256(json.dumps(parts).encode()).hexdigest()


@cache
def content(file: str) -> str | None:
    with suppress(FileNotFoundError):
        return hashlib.sha256((ROOT / file).read_bytes()).hexdigest()
    return None


def portable(text: str) -> str:
    return re.sub(rf"{re.escape(str(ROOT))}(?![\w.-])", ".", text)


def read_flags(database: Path) -> dict[str, str]:
    entries = json.loads((database / "compile_commands.json").read_text())
    return {portable(entry["file"]): portable(entry["command"].split(" -o ")[0]) for entry in entries}


def folder_for(file: str, flags: dict[str, str]) -> Path:
    """It has one entry for each state of the included files in which this file was clean."""
    # A header has no flags of its own, and borrows those of whichever source file clang-tidy finds closest.
    own_flags = flags.get(f"./{file}") or sorted(set(flags.values()))
    settings = [content(str(folder / ".clang-tidy")) for folder in Path(file).parents]
    tools = [content(shutil.which(TIDY[0]) or TIDY[0]), content(__file__)]
    return CACHE / digest(file, content(file), own_flags, settings, tools)


def was_clean(folder: Path) -> bool:
    return any(
        all(content(file) == then for file, then in json.loads(entry.read_text()).items())
        for entry in folder.glob("*.json")
    )


def remember(folder: Path, files: list[str]) -> None:
    state = {file: content(file) for file in files}
    # What was saved meanwhile may not be what was checked.
    if any((ROOT / file).stat().st_ctime >= STARTED for file in files):
        return
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=folder, delete=False) as entry:
        json.dump(state, entry)
    os.replace(entry.name, folder / f"{digest(state)}.json")


def check(database: Path, file: str, folder: Path) -> bool:
    done = subprocess.run([*TIDY, "-p", database, file], cwd=ROOT, capture_output=True, text=True)
    if done.returncode == 0:
        # A cache that cannot be written only costs time.
        with suppress(OSError):
            remember(folder, [file, *map(portable, INCLUDED.findall(done.stderr))])
        return True
    remarks = re.sub(r"(?m)^\d+ warnings? generated.*\n", "", INCLUDED.sub("", done.stderr))
    print(done.stdout + remarks, end="", flush=True)
    return False


def forget_old_entries() -> None:
    for folder in CACHE.glob("*"):
        with suppress(OSError):
            if folder.stat().st_mtime < STARTED - KEPT_S:
                shutil.rmtree(folder)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("files", nargs="+", help="relative to the checkout")
    options = parser.parse_args()

    forget_old_entries()
    flags = read_flags(options.database)
    # Largest first, so that no long file starts last.
    files = sorted(map(str, options.files), key=lambda file: -(ROOT / file).stat().st_size)
    due = {file: folder for file in files if not was_clean(folder := folder_for(file, flags))}
    print(
        f"== clang-tidy checks {len(due)} of {len(files)} files; the rest are known to be clean", flush=True
    )
    with ThreadPoolExecutor(options.jobs) as threads:
        return int(not all(list(threads.map(partial(check, options.database), due, due.values()))))


if __name__ == "__main__":
    sys.exit(main())
