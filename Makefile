# Entry points. Each installs the Debian packages that it needs. PRESET is release, asan or tsan.
SHELL := /bin/bash
.SHELLFLAGS := -o pipefail -c
PRESET ?= release
BUILD := build/$(PRESET)
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# One integration test runs a cluster of about 40 processes.
TEST_WORKER_COUNT ?= $(shell echo $$(( ($(CORE_COUNT) + 3) / 4 )))
# Regression tests have smaller clusters and mostly wait, so more run at once.
REGRESSION_WORKER_COUNT ?= $(shell echo $$(( (3 * $(CORE_COUNT) + 3) / 4 )))
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# Tests act as other users, and inject faults with network namespaces and mounts.
ROOT_PYTHON = $(if $(SUDO),sudo EXNODE_BIN_DIR=$(EXNODE_BIN_DIR) PYTHONDONTWRITEBYTECODE=1) $(PYTHON)
export EXNODE_BIN_DIR := $(abspath $(BUILD)/bin)

.PHONY: all configure demo test unit-test integration-test fault-test simulate fuzz lint bench clean
.PHONY: kernel-test program-test limit-test check-alerts package install bench-posix

all: configure
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode

configure:
	@scripts/install-packages build
	@test -f $(BUILD)/build.ninja || cmake --preset $(PRESET)

demo: configure
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode workload
	$(PYTHON) -m bench.demo

test: unit-test integration-test regression-test upgrade-test

.PHONY: test-programs cluster-programs quick-test regression-test scale-test releases upgrade-test
test-programs: configure
	cmake --build $(BUILD) -j $(CORE_COUNT)

cluster-programs: test-programs
	@scripts/install-packages test package

unit-test: test-programs
	ctest --test-dir $(BUILD) -j $(TEST_WORKER_COUNT) --output-on-failure

# `loadgroup` assigns tests singly; the default gives one worker a run of slow neighbours.
PYTEST = $(ROOT_PYTHON) -m pytest --dist loadgroup
integration-test: cluster-programs
	$(PYTEST) -n $(TEST_WORKER_COUNT) -m "not upgrade" $(PYTEST_ARGUMENTS)

regression-test: cluster-programs
	$(PYTEST) -n $(REGRESSION_WORKER_COUNT) -m "not upgrade and not scale" tests/regressions \
	  $(PYTEST_ARGUMENTS)

# One at a time, since 200 mounts have 7,000 threads.
scale-test: cluster-programs
	$(ROOT_PYTHON) -m pytest -m scale tests/regressions $(PYTEST_ARGUMENTS)

# The tests of both suites that run a released program.
upgrade-test: cluster-programs releases
	$(PYTEST) -n $(TEST_WORKER_COUNT) -m upgrade $(PYTEST_ARGUMENTS)
	$(PYTEST) -n $(TEST_WORKER_COUNT) -m upgrade tests/regressions $(PYTEST_ARGUMENTS)

# Lints the files that differ from commit BASE, and runs the unit tests and short cluster tests.
BASE ?= HEAD
quick-test: cluster-programs
	$(MAKE) lint LIST_FILES="scripts/list-changed-files $(BASE)"
	$(ROOT_PYTHON) -m harness.quick_test $(AREA)

# Builds the released programs from the git history.
RELEASED_COMMITS := 6163211 17f7a9b 1fbb2f0 cba6541
releases: $(RELEASED_COMMITS:%=build/releases/%/build/release/bin/exnode)
build/releases/%/build/release/bin/exnode:
	git archive --prefix=build/releases/$*/ $* | tar -x
	nice -n 19 $(MAKE) -C build/releases/$* PRESET=release

# The mount's tests and the demo under Debian's own kernel, in a QEMU guest.
KERNEL_TESTS ?= kernel_features kernel_state coherence posix posix_model directory_moves users \
  write_back
GUEST_PYTHON = $(PYTHON) -m harness.virtual_machine $(GUEST_ARGUMENTS) -- $(PYTHON)
kernel-test: configure
	@scripts/install-packages test guest
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode fault_shim workload
	$(GUEST_PYTHON) -m pytest --timeout=1800 $(KERNEL_TESTS:%=tests/integration/test_%.py) \
	  $(PYTEST_ARGUMENTS)
	$(GUEST_PYTHON) -m bench.demo $(DEMO_ARGUMENTS)

# Random faults under recorded load; docs/guarantees.md describes it.
DURATION ?= 1h
fault-test: configure
	@scripts/install-packages test
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode fault_shim
	$(ROOT_PYTHON) -m harness.history --duration $(DURATION) $(FAULT_ARGUMENTS)

FIRST_SEED ?= 0
SEED_COUNT ?= 100000
simulate: configure
	cmake --build $(BUILD) -j $(CORE_COUNT) --target meta_simulation_test
	scripts/simulate $(BUILD)/bin/meta_simulation_test $(FIRST_SEED) $(SEED_COUNT) $(CORE_COUNT)

FUZZ_TARGETS ?= rpc_frames paced_stream raft_log depot_files state_files configuration \
  shard_operations
FUZZ_SECONDS ?= 60
fuzz:
	@scripts/install-packages build fuzz
	@test -f build/fuzz/build.ninja || cmake --preset fuzz
	cmake --build build/fuzz -j $(CORE_COUNT) --target fuzzer
	for target in $(FUZZ_TARGETS); do \
	  mkdir -p build/fuzz/corpus/$$target && EXNODE_FUZZ_TARGET=$$target build/fuzz/bin/fuzzer \
	    -max_total_time=$(FUZZ_SECONDS) -timeout=20 -max_len=1024 -len_control=0 \
	    -artifact_prefix=build/fuzz/$$target- build/fuzz/corpus/$$target || exit 1; \
	done

program-test: all
	@scripts/install-packages programs
	$(PYTHON) -m bench.programs $(PROGRAM_ARGUMENTS)

limit-test: all
	$(PYTHON) -m bench.limits $(LIMIT_ARGUMENTS)

.PHONY: lint-style lint-tidy
LIST_FILES ?= git ls-files -z
lint: lint-style lint-tidy

lint-style:
	@scripts/install-packages test lint
	$(LIST_FILES) '*.cpp' '*.h' | xargs -0 -r -n 40 -P $(CORE_COUNT) clang-format-19 --dry-run --Werror
	$(LIST_FILES) '*.py' | xargs -0 -r $(PYTHON) -m flake8
	$(PYTHON) -m mypy

# Older versions of clang-tidy also analyze the libraries' headers, which takes four times as long.
lint-tidy: generated-sources
	@scripts/install-packages lint
	$(LIST_FILES) '*.cpp' | xargs -0 -r -n 1 -P $(CORE_COUNT) clang-tidy-22 -p $(BUILD) --quiet

.PHONY: generated-sources
generated-sources: configure
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode_proto

bench: bench-posix bench-site
	@scripts/install-packages bench
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode workload
	$(PYTHON) -m bench.live_tiering $(BENCH_ARGUMENTS)
	$(PYTHON) -m bench.small_files $(SMALL_FILE_ARGUMENTS)

SITE_PROFILES ?= seeks cores priority-links links
.PHONY: bench-site
bench-site: configure
	@scripts/install-packages bench
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode workload disk_shim
	for profile in $(SITE_PROFILES); do \
	  $(ROOT_PYTHON) -m bench.site --profile $$profile $(SITE_ARGUMENTS) || exit 1; \
	done

bench-posix: configure
	@scripts/install-packages bench
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode posix_load
	$(PYTHON) -m bench.posix $(POSIX_ARGUMENTS)
	$(PYTHON) -m bench.many_mounts $(MANY_MOUNTS_ARGUMENTS)

# Apart from `lint`, because Debian's promtool comes with a Prometheus service.
check-alerts:
	@scripts/install-packages alerts
	promtool check rules packaging/alerts.yml
	promtool test rules tests/alerts.yml

package: configure
	@scripts/install-packages package
	cmake --build $(BUILD) -j $(CORE_COUNT) --target manual
	cd $(BUILD) && rm -f exnode_*.deb && cpack

install: package
	$(SUDO) apt-get install --yes --reinstall ./$(BUILD)/exnode_*.deb

clean:
	rm -rf build
