# Build time

The goals were a clean build in 17 core-minutes, and 20 s from an edit to the linked program. `make build` took 76 core-minutes, and
`make build-tests` 115. CI compiles everything three times and parses it a fourth time for clang-tidy.

## Where the time went

The program had 628 translation units, with a median of 5.9 s. Parsing and template instantiation were 47% to 70% of the two typical
units measured. `clang -ftime-trace` on four units shows no dominant header: `nlohmann/json.hpp`, GoogleMock, Protobuf, Asio, fmt and
spdlog take 0.3 to 0.9 s each and CLI11 2 s, and the rest is spread over the containers that our classes instantiate.
So the cost is per unit, and only fewer units reduce it much.

## Options

Single runs on a loaded machine, in seconds of user and system time. Differences under 15% can be noise.

| Option | `controller/node_session.cpp` | `checker/promises/minimum_checks.cpp` | Decision |
|---|---|---|---|
| GCC 12, `-O2 -g1` | 10.5 | 10.7 | |
| `-fsyntax-only` | 5.1 | 7.6 | |
| `-g0` | 10.4 | 13.3 | No gain |
| Precompiled header of 30 library headers | 8.6 | 11.1 | Rejected: it does not hold the instantiations for our types |
| Huge pages for the compiler's `malloc` | 11.1 | 12.1 | No gain |
| Clang 16 | 8.7 | 9.6 | Rejected: a small gain, and the program was tuned with GCC |
| `--param=ggc-min-heapsize` of 2 GiB | 8.9 | 10.5 | Used for unity groups, with 1 GiB: one group fell from 33.8 to 29.1 s |
| Unity groups | | | Chosen, see below |

Not tried: Clang for the sanitizers, which could change the histories of pinned seeds, and `-O0` for tests, whose inline functions the
linker could select for the product's code as well.

## Unity groups

A plain unity build fails here, since many files have file-local names such as `retry_interval`. Worse, it can succeed with another
meaning: a file sees the overloads of the files before it, and their names hide outer ones. Unique names would need a rule that every
later edit obeys. Instead, `scripts/unity_groups.py` scans the sources when CMake configures, in 2 s, and separates two files if:

- one declares a file-local name that the other uses, or that one of the other's project headers declares;
- their using-directives differ;
- one has a macro, a pragma, or a file-local operator or customization point such as `to_json`.

The scan works on tokens and errs towards separation. It does not read library headers. No source had to change.

Two cases needed more:

- `gnu::flatten` on the planner's fast path inlined the allocator from the other files of its group, giving a function of 234 KB and a
  compilation of 67 s. Such a file is now compiled alone.
- `skylease-node` links only the objects that it needs, to save memory in every node. Its sources in `runtime`, `deployment` and
  `scheduler` form their own groups. Its text grew from 5.8 to 6.2 MB, which the processes share.

A group takes up to 73 s, so one configuration cannot meet both goals. By the per-unit costs above, groups small enough for 20 s would
need at least 30 core-minutes. The preset `develop` therefore keeps one unit per source. CI builds it for the mutation check, which also
shows that each source compiles alone and without warnings.

clang-tidy gets each group as one concatenated file, because some checks and warnings apply only to the main file.
`misc-unused-using-decls` would accept a use in another file of the group, so `scripts/run_clang_tidy.py` repeats that check per file.

## Results

On an idle 32-core AMD EPYC with `CCACHE_DISABLE=1`, user and system time of one run each:

| | One unit per source | Unity groups |
|---|---|---|
| `make build` | 75.9 core-minutes, 179 s | 26.6 core-minutes, 159 s |
| `make build-tests`, from clean | 115 core-minutes, on a shared machine | 50.9 core-minutes, 225 s |
| Units of the program | 628 | 100 |
| Median and slowest unit, with 32 jobs | 5.9 s, 46 s | 11 s, 73 s |
| `simulate scenarios/zanthe-faults.toml`, three alternating runs | 113, 96, 99 s | 112, 95, 102 s |

The simulation's report and history are byte-identical. Runs on real processes were not timed with both builds.
clang-tidy takes 49 core-minutes for 867 sources in 174 units; one typical
source alone takes 14 s. The TSan build takes 49 core-minutes; the sanitizer builds were not measured with one unit per source.

The goal of 17 core-minutes is missed. Most of the remainder is optimization at `-O2`.

With one unit per source, 613 of the 628 units compile within 20 s even with 32 jobs. `make build` after touching one file:

| File | Seconds |
|---|---|
| `topology/network.cpp` | 4.6 |
| `controller/leadership.cpp` | 21.9 |
| `cli/lifecycle_commands.cpp` | 23.7 |
| `runtime/service/service_requests.cpp` | 27.6 |
| `api/http_module/session.cpp`, the slowest | 31.2 |
