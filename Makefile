# Entry points. Each installs the Debian packages that it needs. PRESET is release, asan or tsan.
PRESET ?= release
BUILD := build/$(PRESET)
PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# One integration test runs a cluster of about 40 processes.
TEST_WORKER_COUNT ?= $(shell echo $$(( ($(CORE_COUNT) + 3) / 4 )))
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

test: unit-test integration-test regression-test

.PHONY: test-programs
test-programs: configure
	cmake --build $(BUILD) -j $(CORE_COUNT)

unit-test: test-programs
	ctest --test-dir $(BUILD) -j $(TEST_WORKER_COUNT) --output-on-failure

integration-test: test-programs releases
	@scripts/install-packages test package
	$(ROOT_PYTHON) -m pytest -n $(TEST_WORKER_COUNT) $(PYTEST_ARGUMENTS)

# One test or more for each bug. Most of their time is spent waiting, so more run at once.
# `loadgroup` assigns them singly; the default gives one worker a run of slow neighbours.
REGRESSION_WORKER_COUNT ?= $(shell echo $$(( ($(CORE_COUNT) + 2) / 3 )))
.PHONY: regression-test releases upgrade-test
regression-test: configure releases
	@scripts/install-packages test
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode fault_shim workload
	$(ROOT_PYTHON) -m pytest -n $(REGRESSION_WORKER_COUNT) --dist loadgroup tests/regressions \
	  $(PYTEST_ARGUMENTS)

# Builds the released programs from the git history.
RELEASED_COMMITS := 6163211 17f7a9b
releases: $(RELEASED_COMMITS:%=build/releases/%/build/release/bin/exnode)
build/releases/%/build/release/bin/exnode:
	git archive --prefix=build/releases/$*/ $* | tar -x
	$(MAKE) -C build/releases/$* PRESET=release

# Upgrades a cluster of each release under load.
upgrade-test: configure releases
	@scripts/install-packages test
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode workload
	$(ROOT_PYTHON) -m pytest -n $(TEST_WORKER_COUNT) -m upgrade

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

lint: configure
	@scripts/install-packages test lint
	git ls-files -z '*.cpp' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode_proto
	git ls-files -z '*.cpp' | xargs -0 -n 1 -P $(CORE_COUNT) clang-tidy-19 -p $(BUILD) --quiet

bench: bench-posix bench-site
	@scripts/install-packages bench
	cmake --build $(BUILD) -j $(CORE_COUNT) --target exnode workload
	$(PYTHON) -m bench.live_tiering $(BENCH_ARGUMENTS)

SITE_PROFILES ?= links iops seeks throttled uncapped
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
