"""Runs clang-tidy on every .cpp file of a configured build directory.

The sources of a unity group are concatenated instead of included, because several checks and
compiler warnings apply only to the main file. Diagnostics name the original file and line.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from unity_groups import INCLUDE_PATTERN, parse_statements, tokenize

CONFIGURATION_PATH = Path(__file__).resolve().parents[1] / ".clang-tidy"
# These undo the options that cmake/unity.cmake adds for GCC.
EXTRA_OPTIONS = " -Werror -Wno-unknown-warning-option -Qunused-arguments"


def get_sources(unit_path: Path) -> list[Path]:
    """Returns the sources of a translation unit, without generated ones."""
    paths = [unit_path]
    if unit_path.suffix == ".cxx":
        paths = [Path(include) for include in INCLUDE_PATTERN.findall(unit_path.read_text())]
    return [path for path in paths if path.suffix == ".cpp"]


def find_unused_using_declarations(path: Path) -> list[str]:
    """misc-unused-using-decls accepts a use in another file of the group. This does not."""
    tokens = tokenize(path.read_text())
    unqualified_names = {token for previous, token in zip(tokens, tokens[1:]) if previous != "::"}
    return [
        f"{path}: error: the using-declaration of `{words[-2]}` is unused\n"
        for words in (statement.tokens for statement in parse_statements(tokens))
        if words[0] == "using" and words[1] not in ("namespace", "enum") and "=" not in words
        if words[-2] not in unqualified_names and "operator" not in words
    ]


def check_unit(entry: dict[str, str]) -> str:
    """Returns the diagnostics for an entry of compile_commands.json, or "" if it passes."""
    sources = get_sources(Path(entry["file"]))
    lines = [
        (f"{path}:{number}", line)
        for path in sources
        for number, line in enumerate(path.read_text().splitlines(), start=1)
    ]
    # readability-identifier-naming looks for its options in the directories above a file.
    with tempfile.TemporaryDirectory(prefix="lint-") as directory:
        (Path(directory) / ".clang-tidy").write_text(CONFIGURATION_PATH.read_text())
        unit_path = Path(directory) / "unit.cpp"
        unit_path.write_text("".join(f"{line}\n" for _, line in lines))
        command = entry["command"].replace(entry["file"], str(unit_path)) + EXTRA_OPTIONS
        for parent in sorted({path.parent for path in sources}):
            command += f" -iquote {shlex.quote(str(parent))}"
        database = [entry | {"file": str(unit_path), "command": command}]
        (Path(directory) / "compile_commands.json").write_text(json.dumps(database))
        result = subprocess.run(
            ["clang-tidy-16", "--quiet", "-p", directory, unit_path], capture_output=True, text=True
        )
    diagnostics = "".join(line for path in sources for line in find_unused_using_declarations(path))
    if result.returncode != 0:
        diagnostics += f"clang-tidy exited with status {result.returncode} for {entry['file']}\n"
        diagnostics += re.sub(
            re.escape(str(unit_path)) + r":(\d+)",
            lambda match: lines[int(match[1]) - 1][0],
            result.stdout + result.stderr,
        )
    return diagnostics


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("--jobs", type=int, required=True)
    options = parser.parse_args()
    entries = json.loads((options.build_directory / "compile_commands.json").read_text())
    sources = {entry["file"]: get_sources(Path(entry["file"])) for entry in entries}
    entries = [entry for entry in entries if sources[entry["file"]]]
    entries.sort(key=lambda entry: -sum(path.stat().st_size for path in sources[entry["file"]]))
    failure_count = 0
    with ThreadPoolExecutor(options.jobs) as executor:
        for diagnostics in filter(None, executor.map(check_unit, entries)):
            print(diagnostics, end="", flush=True)
            failure_count += 1
    source_count = len({path for paths in sources.values() for path in paths})
    print(f"clang-tidy: {source_count} sources in {len(entries)} units, {failure_count} failed")
    return 1 if failure_count or not entries else 0


if __name__ == "__main__":
    sys.exit(main())
