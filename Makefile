# Every target creates the toolchain in .toolchain and builds what it needs.
# Make looks up a simple command in its original PATH unless a non-default shell runs it.
SHELL := /usr/bin/env bash
PRESET ?= release
JOBS ?= $(shell nproc)

export PATH := $(CURDIR)/.toolchain/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export TABLETDB_BINARY := $(CURDIR)/build/$(PRESET)/bin/tabletdb

CXX_FILES = $(shell find src tests -name '*.cc' -o -name '*.h')
# An integration test runs a cluster of several processes.
CLUSTER_JOBS = $(shell echo $$(( ($(JOBS) + 3) / 4 )))

.PHONY: bench binary build configure demo differential driver-applications drivers format fuzz lint models monitoring mutants package test toolchain

build: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) $(if $(TARGET),--target $(TARGET))

binary: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target tabletdb

package: binary
	mkdir -p build/package
	packaging/create_package.sh $(TABLETDB_BINARY) build/package/tabletdb.tar.gz

# Measures tabletdb beside Apache Cassandra, which needs Java 17 and Maven. See docs/testing/bench.md.
bench: binary
	python -m tools.bench $(ARGUMENTS)

demo: binary
	python -m tools.demo $(ARGUMENTS)

# Compares the answers with those of Apache Cassandra. Needs Java 17 and Maven.
differential: binary
	python -m tools.differential $(ARGUMENTS)

# Needs Go, Cargo, Java 17, Maven, Node.js and npm.
drivers: binary driver-applications
	pytest --quiet --numprocesses $(CLUSTER_JOBS) tests/drivers

driver-applications: toolchain
	$(MAKE) --no-print-directory --directory tests/drivers --jobs $(JOBS)

# Tests the dashboard and the alert rules. Needs Chromium, chromedriver and promtool.
monitoring: binary
	pytest --quiet --numprocesses 3 tests/monitoring

fuzz: toolchain
	python -m tools.run_fuzzers $(ARGUMENTS)

# PRESET=asan and PRESET=tsan run the same tests under the sanitizers.
# Without the sync, the writeback of a fresh build would delay the fsync calls of the tests' etcd servers.
test: build
	sync --file-system build
	ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --progress --no-tests=error
	pytest --quiet --numprocesses $(CLUSTER_JOBS)

# Removes one rule at a time from a copy of the tree, and checks that its test fails.
mutants: toolchain
	python -m tools.run_mutants --jobs $(JOBS)

# Needs spin and gcc.
models: toolchain
	python -m tools.check_models --jobs $(JOBS)

lint: toolchain
	@cmake --preset lint >/dev/null
	@clang-format --dry-run --Werror $(CXX_FILES)
	@python -m tools.check_co_await $(CXX_FILES)
	ruff format --check .
	ruff check .
	mypy tools
	JOBS=$(JOBS) tools/run_clang_tidy.sh

format: toolchain
	clang-format -i $(CXX_FILES)
	ruff format .

configure: build/$(PRESET)/build.ninja

build/$(PRESET)/build.ninja: CMakePresets.json | toolchain
	cmake --preset $(PRESET)

toolchain:
	@tools/create_toolchain.sh
