"""Removes one safety rule at a time from a copy of the tree, and demands that a test fails."""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TEST_TIMEOUT_S = 900


class MutationError(Exception):
    pass


@dataclass
class Mutation:
    name: str
    path: str
    original: str
    replacement: str
    test_directory: str
    test_filter: str
    prerequisite: str | None = None

    def apply_to(self, source):
        count = source.count(self.original)
        if count != 1:
            raise MutationError(
                f"{self.path} contains {self.original!r} {count} times, expected once; "
                "update tests/mutation/mutations.toml"
            )
        return source.replace(self.original, self.replacement)


def load_mutations():
    tables = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    return [Mutation(name, **table) for name, table in tables.items()]


class Tree:
    """A configured copy of the repository."""

    def __init__(self, root, job_count):
        self.root = root
        self.job_count = job_count
        ignored = shutil.ignore_patterns(".git", "build", "output")
        shutil.copytree(REPOSITORY, root, ignore=ignored, dirs_exist_ok=True)
        self.run_cmake("--preset", "develop")

    def run_cmake(self, *arguments):
        # With these settings ccache reuses the objects of `make build-tests PRESET=develop`.
        environment = os.environ | {"CCACHE_BASEDIR": str(self.root), "CCACHE_NOHASHDIR": "1"}
        result = subprocess.run(
            ["cmake", *arguments], cwd=self.root, env=environment, capture_output=True, text=True
        )
        if result.returncode != 0:
            raise MutationError(f"the build failed:\n{result.stdout[-3000:]}{result.stderr}")

    def run_tests(self, mutation):
        """Returns whether the tests of `mutation` pass."""
        target = f"{mutation.test_directory}_test"
        self.run_cmake("--build", "build/develop", f"-j{self.job_count}", "--target", target)
        program = self.root / "build/develop/tests" / mutation.test_directory / target
        result = subprocess.run(
            [program, f"--gtest_filter={mutation.test_filter}"],
            capture_output=True,
            timeout=TEST_TIMEOUT_S,
        )
        if b"[ RUN " not in result.stdout:
            raise MutationError(f"{target} ran no test for the filter {mutation.test_filter}")
        return result.returncode == 0


@contextlib.contextmanager
def apply_mutation(tree, mutation):
    path = tree.root / mutation.path
    source = path.read_text()
    path.write_text(mutation.apply_to(source))
    try:
        yield
    finally:
        path.write_text(source)


def check_mutation(tree, mutation):
    if not tree.run_tests(mutation):
        raise MutationError(f"{mutation.test_filter} fails without the mutation")
    with apply_mutation(tree, mutation):
        if tree.run_tests(mutation):
            raise MutationError(f"{mutation.test_filter} passes with the mutation")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="default: all cores")
    options = parser.parse_args()
    exit_status = 0
    with tempfile.TemporaryDirectory(prefix="skylease-mutation-") as directory:
        tree = Tree(Path(directory), options.jobs)
        mutations = {mutation.name: mutation for mutation in load_mutations()}
        for mutation in mutations.values():
            try:
                with contextlib.ExitStack() as stack:
                    if mutation.prerequisite:
                        stack.enter_context(apply_mutation(tree, mutations[mutation.prerequisite]))
                    check_mutation(tree, mutation)
                print(f"detected {mutation.name}: {mutation.test_filter}", flush=True)
            except MutationError as error:
                print(f"FAILED   {mutation.name}: {error}", flush=True)
                exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
