#!/usr/bin/python3
"""Reproduces the figures of docs/performance.md. `make bench` builds the programs and runs this."""

import argparse
import contextlib
import functools
import json
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

from shrink_scenario import shrink_scenario
from summarize_runs import summarize_case, summarize_run

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
SCENARIO_DIRECTORIES = (ROOT_DIRECTORY / "scenarios", ROOT_DIRECTORY / "benchmarks/scenarios")
CASE_DIRECTORY = ROOT_DIRECTORY / "tests/fault_search/cases"
BASELINE_COMMIT = "ea50cac4cc24b4495dcbc132b3a70a2b14d36067"  # See journal/baseline.md.
BEAMS_PER_SATELLITE = 16
QUICK_USER_FRACTION = 0.02
LONG_RUN_SIZE = 0.25
QUICK_LONG_RUN_SIZE = 0.1


class BenchmarkSuite:
    """Runs commands, copies their output to results.txt, and remembers those that fail."""

    def __init__(self, options):
        self.options = options
        self.program = options.build / "skylease"
        self.seeds = options.seeds[:1] if options.quick else options.seeds
        self.failed_commands = []

    def print_line(self, line):
        print(line, flush=True)
        with (self.options.output / "results.txt").open("a") as results:
            print(line, file=results)

    def run_command(self, *arguments, stdin=None, expected_statuses=(0,)):
        """Returns true if the command succeeded. Its progress on stderr is not recorded."""
        arguments = list(map(str, arguments))
        self.print_line(f"\n$ {shlex.join(arguments)}")
        start_s = time.monotonic()
        with subprocess.Popen(arguments, cwd=ROOT_DIRECTORY, stdin=stdin, stdout=subprocess.PIPE,
                              text=True) as process:
            for line in process.stdout:
                self.print_line(line.rstrip())
        self.print_line(f"status {process.returncode} after {time.monotonic() - start_s:.1f} s")
        if process.returncode not in expected_statuses:
            self.failed_commands.append(shlex.join(arguments))
        return process.returncode in expected_statuses

    def run_script(self, name, *arguments, stdin=None):
        self.run_command(sys.executable, f"benchmarks/{name}", *arguments, stdin=stdin)

    def prepare_scenario(self, name):
        """Returns the scenario's file, or a shrunken copy in quick mode."""
        paths = (directory / f"{name}.toml" for directory in SCENARIO_DIRECTORIES)
        path = next(filter(Path.exists, paths))
        if not self.options.quick:
            return path
        copy = self.options.output / path.name
        copy.write_text(shrink_scenario(path, QUICK_USER_FRACTION))
        return copy

    @contextlib.contextmanager
    def reserve_run_directory(self, name):
        """Yields a path for a run. Its history can take gigabytes, and stays only on failure."""
        directory = self.options.output / name
        failure_count = len(self.failed_commands)
        yield directory
        if len(self.failed_commands) == failure_count:
            for entry in ("history", "data"):
                shutil.rmtree(directory / entry)

    def run_scenario(self, name, seed, directory):
        self.run_command(self.program, "run", self.prepare_scenario(name), "--seed", seed,
                         "--output", directory)
        self.print_summary(directory)

    def print_summary(self, directory):
        if (directory / "report.json").exists():
            self.print_line(f"summary of {directory.name}: {summarize_run(directory)}")

    def measure_scenario(self, name):
        for seed in self.seeds:
            with self.reserve_run_directory(f"{name}-{seed}") as directory:
                self.run_scenario(name, seed, directory)
                if (directory / "report.json").exists():
                    self.print_line(summarize_control_traffic(directory))

    def build_baseline(self):
        """Returns the program of BASELINE_COMMIT, or None if it cannot be built."""
        directory = self.options.build.parent / "baseline"
        is_cloned = directory.exists() or self.run_command(
            "git", "clone", "--quiet", ROOT_DIRECTORY, directory)
        if (is_cloned
                and self.run_command("git", "-C", directory, "checkout", "--quiet", BASELINE_COMMIT)
                and self.run_command("make", "-C", directory, "build", "PRESET=release")):
            return directory / "build/release/skylease"
        return None

    def run_baseline(self, baseline, seed, directory):
        """Runs the program `baseline`, and replaces its report with that of today's checker."""
        # A violation or an invalid run of the baseline is a result, not a failure of the benchmark.
        verdicts = (0, 1, 3)
        self.run_command(baseline, "run", self.prepare_scenario("zanthe-faults"), "--seed", seed,
                         "--output", directory, expected_statuses=verdicts)
        (directory / "report.json").unlink(missing_ok=True)
        self.run_command(self.program, "check", directory, expected_statuses=verdicts)
        self.print_summary(directory)

    def compare_with_baseline(self):
        baseline = self.build_baseline()
        for seed in self.seeds:
            if baseline:
                with self.reserve_run_directory(f"baseline-{seed}") as directory:
                    self.run_baseline(baseline, seed, directory)
            with self.reserve_run_directory(f"zanthe-faults-{seed}") as directory:
                self.run_scenario("zanthe-faults", seed, directory)

    def measure_admission_rate(self):
        for seed in self.seeds:
            with self.reserve_run_directory(f"admission-burst-{seed}") as directory:
                self.run_scenario("admission-burst", seed, directory)
                with subprocess.Popen([self.program, "export", directory, "admissions"],
                                      stdout=subprocess.PIPE) as export:
                    self.run_script("admission_rate.py", stdin=export.stdout)

    def measure_admission_accuracy(self):
        self.run_command(self.options.build / "tests/admission_bound/admission_bound_test",
                         "--gtest_brief=1",
                         "--gtest_filter=Areas/*" + ("_tile" if self.options.quick else ""))

    def measure_components(self):
        quick_options = ["--benchmark_min_time=0.01", "--benchmark_filter=-/12000"]
        for name in ("geometry", "placement", "socket"):
            self.run_command(self.options.build / f"benchmarks/{name}_benchmark",
                             *(quick_options if self.options.quick else []))

    def run_scheduler(self, seed, *options):
        self.run_command("env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
                         self.options.build / "benchmarks/scheduler_benchmark",
                         self.prepare_scenario("zanthe"), "--seed", seed, "--seconds", 15, *options)

    def measure_scheduler(self):
        for seed in self.seeds:
            self.run_scheduler(seed)
        for policy in ("max-snr", "longest-visible", "greedy"):
            self.run_scheduler(self.seeds[-1], "--policy", policy)
        self.run_scheduler(self.seeds[-1], "--max-links", 1)

    def compare_policies(self):
        names = ["cruise"] if self.options.quick else ["fleet", "cruise", "monsoon", "zanthe-peak"]
        self.run_script("compare_policies.py", *(f"scenarios/{name}.toml" for name in names),
                        "--program", self.program, "--seed", self.seeds[0])

    def compare_directions(self):
        names = ["fleet"] if self.options.quick else ["fleet", "monsoon"]
        self.run_script("compare_directions.py", *(f"scenarios/{name}.toml" for name in names),
                        "--program", self.program, "--seed", self.seeds[0])

    def measure_failover(self):
        self.run_script("failover/compare_failover.py", "--program", self.program,
                        "--kills", 3 if self.options.quick else 100)

    def measure_simulation(self):
        with self.reserve_run_directory("simulate") as directory:
            self.run_command(self.program, "simulate", self.prepare_scenario("zanthe"),
                             "--seed", self.seeds[0], "--output", directory)
            self.run_command(self.program, "check", directory)

    def measure_case(self, command, path):
        for seed in self.seeds:
            with self.reserve_run_directory(f"{path.stem}-{seed}") as directory:
                self.run_command(self.program, command, path, "--seed", seed, "--output", directory)
                if (directory / "report.json").exists():
                    self.print_line(f"summary of {directory.name}: {summarize_case(directory)}")

    def measure_cases(self):
        for path in sorted(CASE_DIRECTORY.glob("rain-*.toml" if self.options.quick else "*.toml")):
            self.measure_case("simulate", path)
        if not self.options.quick:
            self.measure_case("simulate", self.prepare_scenario("controllers-down-ten-minutes"))

    def measure_crowd_failover(self):
        self.measure_case("run", self.prepare_scenario("crowd-failover"))

    def measure_memory(self):
        size = QUICK_LONG_RUN_SIZE if self.options.quick else LONG_RUN_SIZE
        network = self.options.output / "long-run-network.toml"
        network.write_bytes(subprocess.check_output(
            [sys.executable, ROOT_DIRECTORY / "benchmarks/scale_scenario.py", str(size)]))
        includes = [str(network), str(ROOT_DIRECTORY / "benchmarks/scenarios/long-run-faults.toml")]
        for command, full_duration_s in (("run", 1800), ("simulate", 6400)):
            duration_s, interval_s = (25, 5) if self.options.quick else (full_duration_s, 60)
            scenario = self.options.output / f"long-{command}.toml"
            scenario.write_text(
                f"include = {json.dumps(includes)}\nrun.duration_s = {duration_s}\n")
            with self.reserve_run_directory(scenario.stem) as directory:
                self.run_script("sample_memory.py", "--interval-s", interval_s, "--", self.program,
                                command, scenario, "--seed", self.seeds[0], "--output", directory)


def summarize_control_traffic(directory):
    report = json.loads((directory / "report.json").read_text())
    metrics = json.loads((directory / "metrics.json").read_text())
    node_count = metrics["access_nodes"]["node_count"]
    beam_count = node_count + (BEAMS_PER_SATELLITE - 1) * report["satellite_count"]
    plan_rate = metrics["controllers"].get("plan_bytes_total", 0) / report["duration_s"]
    relay_rate = metrics["gateways"]["forwarded_bytes_total"] / report["duration_s"]
    return (f"control traffic of the surviving processes, bytes/s: plans {plan_rate:,.0f},"
            f" or {plan_rate / beam_count:,.0f} per beam; {relay_rate / node_count:,.0f} per relay"
            " path")


PARTS = {
    "components": BenchmarkSuite.measure_components,
    "scheduler": BenchmarkSuite.measure_scheduler,
    "policies": BenchmarkSuite.compare_policies,
    "directions": BenchmarkSuite.compare_directions,
    "admission-accuracy": BenchmarkSuite.measure_admission_accuracy,
    "admission-burst": BenchmarkSuite.measure_admission_rate,
    "zanthe-faults": BenchmarkSuite.compare_with_baseline,
    **{
        name: functools.partial(BenchmarkSuite.measure_scenario, name=name)
        for name in ("zanthe", "zanthe-faults-dedicated", "setting-storm", "reconnect-flood",
                     "overload", "double-grant", "controllers-down", "zanthe-faults-lossy",
                     "correlated-failures", "plane-failure")
    },
    "cases": BenchmarkSuite.measure_cases,
    "crowd-failover": BenchmarkSuite.measure_crowd_failover,
    "simulate": BenchmarkSuite.measure_simulation,
    "failover": BenchmarkSuite.measure_failover,
    "memory": BenchmarkSuite.measure_memory,
}


def parse_options():
    def parse_path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", default=list(PARTS),
                        help=f"default: all of {', '.join(PARTS)}")
    parser.add_argument("--output", type=parse_path, required=True, help="a new directory")
    parser.add_argument("--build", type=parse_path, default=ROOT_DIRECTORY / "build/release")
    parser.add_argument("--seeds", type=int, nargs="+", default=[11, 12, 13])
    parser.add_argument("--quick", action="store_true", help="one seed and small scenarios")
    options = parser.parse_args()
    for part in options.parts:
        if part not in PARTS:
            parser.error(f"unknown PART {part!r}; expected one of {', '.join(PARTS)}")
    if options.output.exists():
        parser.error(f"--output {options.output} already exists")
    return options


def main():
    options = parse_options()
    options.output.mkdir(parents=True)
    suite = BenchmarkSuite(options)
    for part in options.parts:
        suite.print_line(f"\n== {part}")
        PARTS[part](suite)
    suite.print_line(f"\n{len(suite.failed_commands)} commands failed; results in {options.output}")
    for command in suite.failed_commands:
        suite.print_line(f"  {command}")
    return 1 if suite.failed_commands else 0


if __name__ == "__main__":
    sys.exit(main())
