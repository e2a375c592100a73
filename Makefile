PRESET ?= release
SCENARIO ?= scenarios/demo.toml
OUTPUT ?= output/$(basename $(notdir $(SCENARIO)))-$(shell date +%Y%m%d-%H%M%S)
BENCH_OUTPUT ?= output/bench-$(shell date +%Y%m%d-%H%M%S)
JOBS ?= $(shell nproc)
# A test starts a cluster of processes, so each worker gets four cores. 0 runs serially.
PYTEST_WORKERS ?= $(shell echo $$(($(JOBS) / 4)))
FUZZ_SECONDS ?= 60
FUZZ_TARGETS ?=

# Lets the copy of the tree that mutation-check builds share this tree's cached objects.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR ?= 1

BUILD_DIRECTORY := build/$(PRESET)
PYTHON := /usr/bin/python3
INSTALL_PACKAGES := @scripts/install-packages
CPP_FILES = $(shell find $(wildcard src tests benchmarks examples) -name '*.cpp' -o -name '*.hpp')

.PHONY: build packages configure build-tests run test lint format clean
.PHONY: package bench
.PHONY: test-cpp test-python test-sanitizers test-asan test-tsan mutation-check fuzz
# Each step already uses JOBS cores.
.NOTPARALLEL:

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target skylease

packages:
	$(INSTALL_PACKAGES)

configure:
	$(INSTALL_PACKAGES) build
	@test $(BUILD_DIRECTORY)/preset.stamp -nt CMakePresets.json || \
		{ cmake --preset $(PRESET) && touch $(BUILD_DIRECTORY)/preset.stamp; }

build-tests: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

run: build
	$(BUILD_DIRECTORY)/skylease run "$(SCENARIO)" --output "$(OUTPUT)"

test: test-cpp test-python

test-cpp: build-tests
	$(INSTALL_PACKAGES) test
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure

test-python: build-tests
	$(INSTALL_PACKAGES) package test
	SKYLEASE_PROGRAM="$(CURDIR)/$(BUILD_DIRECTORY)/skylease" $(PYTHON) -m pytest -q -ra \
		--numprocesses $(PYTEST_WORKERS) --dist loadfile

test-sanitizers: test-asan test-tsan

test-asan test-tsan:
	$(MAKE) build-tests PRESET=$(@:test-%=%)
	scripts/test-sanitizer $(@:test-%=%) $(JOBS)

# The first step fills the compiler cache, and shows that each source also compiles alone.
mutation-check:
	$(MAKE) build-tests PRESET=develop
	$(PYTHON) tests/mutation/mutation_check.py --jobs $(JOBS)

fuzz:
	$(INSTALL_PACKAGES) build fuzz
	$(MAKE) configure PRESET=fuzz
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzer
	scripts/fuzz $(FUZZ_SECONDS) $(JOBS) $(FUZZ_TARGETS)

package: build
	$(INSTALL_PACKAGES) package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)

bench: build
	$(INSTALL_PACKAGES) bench
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target benchmarks/all admission_bound_test
	$(PYTHON) benchmarks/run_benchmarks.py $(PARTS) --build $(BUILD_DIRECTORY) \
		--output "$(BENCH_OUTPUT)" $(if $(QUICK),--quick) $(if $(SEEDS),--seeds $(SEEDS))

lint: configure
	$(INSTALL_PACKAGES) format lint
	clang-format-16 --dry-run --Werror $(CPP_FILES)
	cmake --build $(BUILD_DIRECTORY) --target generated_sources
	$(PYTHON) scripts/run_clang_tidy.py --jobs $(JOBS) $(BUILD_DIRECTORY)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --strict --cache-dir build/mypy clients/python scripts
	tsc --project web
	NODE_PATH=/usr/share/nodejs eslint --format unix web

format:
	$(INSTALL_PACKAGES) format
	clang-format-16 -i $(CPP_FILES)

clean:
	rm -rf build
