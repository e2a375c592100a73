PRESET ?= release
SCENARIO ?= scenarios/demo.toml
OUTPUT ?= output/$(basename $(notdir $(SCENARIO)))-$(shell date +%Y%m%d-%H%M%S)
BENCH_OUTPUT ?= output/bench-$(shell date +%Y%m%d-%H%M%S)
JOBS ?= $(shell nproc)
FUZZ_SECONDS ?= 60
FUZZ_TARGETS ?=

# Lets the copy of the tree that mutation-check builds share this tree's cached objects.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR ?= 1

BUILD_DIRECTORY := build/$(PRESET)
PYTHON := /usr/bin/python3
CPP_FILES = $(shell find $(wildcard src tests benchmarks examples) -name '*.cpp' -o -name '*.hpp')

.PHONY: build packages configure build-tests run test lint format clean
.PHONY: package bench
.PHONY: test-sanitizers mutation-check fuzz

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target skylease

packages:
	@scripts/install-packages

configure: packages
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset $(PRESET)

build-tests: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

run: build
	$(BUILD_DIRECTORY)/skylease run "$(SCENARIO)" --output "$(OUTPUT)"

test: build-tests
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure
	SKYLEASE_PROGRAM="$(CURDIR)/$(BUILD_DIRECTORY)/skylease" $(PYTHON) -m pytest -q -ra

test-sanitizers:
	$(MAKE) build-tests PRESET=asan
	scripts/test-sanitizer asan $(JOBS)
	$(MAKE) build-tests PRESET=tsan
	scripts/test-sanitizer tsan $(JOBS)

mutation-check: packages
	$(PYTHON) tests/mutation/mutation_check.py --jobs $(JOBS)

fuzz:
	$(MAKE) configure PRESET=fuzz
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzer
	scripts/fuzz $(FUZZ_SECONDS) $(JOBS) $(FUZZ_TARGETS)

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)

bench: build
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target benchmarks/all admission_bound_test
	$(PYTHON) benchmarks/run_benchmarks.py $(PARTS) --build $(BUILD_DIRECTORY) \
		--output "$(BENCH_OUTPUT)" $(if $(QUICK),--quick) $(if $(SEEDS),--seeds $(SEEDS))

lint: configure
	clang-format-16 --dry-run --Werror $(CPP_FILES)
	cmake --build $(BUILD_DIRECTORY) --target generated_sources
	run-clang-tidy-16 -quiet -j $(JOBS) -p $(BUILD_DIRECTORY) '\.cpp$$'
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy --strict --cache-dir build/mypy clients/python
	tsc --project web
	NODE_PATH=/usr/share/nodejs eslint --format unix web

format: packages
	clang-format-16 -i $(CPP_FILES)

clean:
	rm -rf build
