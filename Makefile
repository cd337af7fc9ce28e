# Every target creates the toolchain in .toolchain and builds what it needs.
# Make looks up a simple command in its original PATH unless a non-default shell runs it.
SHELL := /usr/bin/env bash
PRESET ?= release
SUITES ?= $(PRESET)
JOBS ?= $(shell nproc)

export PATH := $(CURDIR)/.toolchain/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export TABLETDB_BINARY := $(CURDIR)/build/$(PRESET)/bin/tabletdb

CXX_FILES = $(shell find src tests benchmarks -name '*.cc' -o -name '*.h')
RUN_SUITES = @python -m tools.ci --jobs $(JOBS) $(if $(value ONLY),--only '$(value ONLY)')

.PHONY: bench binary build configure costs demo differential driver-applications drivers format freeze-format fuzz lint models
.PHONY: monitoring mutants package soak soak-faults soak-simulator soak-site-loss soak-transactions soak-tsan soak-upgrade test toolchain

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

fuzz: toolchain
	$(MAKE) --no-print-directory build PRESET=fuzz TARGET=fuzzers
	python -m tools.ci.run_fuzzers $(ARGUMENTS)

# PRESET=asan and PRESET=tsan run the same tests under the sanitizers. SUITES adds other checks to the same
# schedule, and ONLY is a regular expression that selects tests. See docs/testing/ci.md.
test: toolchain
	$(RUN_SUITES) $(SUITES)

# drivers:    needs Go, Cargo, Java 17, Maven, Node.js and npm.
# lint:       clang-format, clang-tidy, ruff and mypy.
# models:     needs spin and gcc.
# monitoring: tests the dashboard and the alert rules. Needs Chromium, chromedriver and promtool.
# mutants:    removes one rule at a time, and checks that its test fails.
drivers lint models monitoring mutants: toolchain
	$(RUN_SUITES) $@

driver-applications: toolchain
	$(MAKE) --no-print-directory --directory tests/drivers --jobs $(JOBS)

# Updates tools/ci/costs.tsv from the record RECORD, or from the latest runs on this machine.
costs: toolchain
	python -m tools.ci.costs $(RECORD)

# The campaigns that are too long for CI. They run in sequence, and each runs even if an earlier one fails.
soak:
	$(MAKE) --no-print-directory --keep-going --jobs 1 soak-simulator soak-faults soak-site-loss soak-transactions soak-tsan soak-upgrade

soak-simulator: toolchain
	$(MAKE) --no-print-directory build PRESET=release TARGET=cluster_simulator
	build/release/bin/cluster_simulator --seeds 1-2000 --jobs $(JOBS)
	build/release/bin/cluster_simulator --seeds 1-200 --jobs $(JOBS) --upgrade

soak-faults: binary
	python -m tools.faults --duration 3600

soak-site-loss: binary
	python -m tools.site_loss --duration 300

soak-transactions: binary
	$(MAKE) --no-print-directory build TARGET=cluster_simulator
	build/$(PRESET)/bin/cluster_simulator --transactions --seeds 1-2000 --jobs $(JOBS)
	$(MAKE) --no-print-directory --directory tests/drivers $(CURDIR)/build/drivers/go/transactions
	python -m tools.faults --duration 1200 --transaction-program $(CURDIR)/build/drivers/go/transactions

soak-tsan: toolchain
	$(MAKE) --no-print-directory binary PRESET=tsan
	TABLETDB_BINARY=$(CURDIR)/build/tsan/bin/tabletdb python -m tools.faults --duration 120

# The old binary is OLD_TARGET of OLD_COMMIT. By default it is the server of the commit that froze version 3, the
# first that can be upgraded, limited to that version. For a release, OLD_TARGET is tabletdb.
OLD_COMMIT ?= $(shell git log -1 --diff-filter=A --format=%H -- tests/formats/version-3.txt)
OLD_TARGET ?= tabletdb_previous
UPGRADE = python -m tools.upgrade --old-binary build/old/build/release/bin/$(OLD_TARGET) --new-binary $(TABLETDB_BINARY)

soak-upgrade: binary
	rm -rf build/old && mkdir build/old && ln -s $(CURDIR)/.toolchain build/old/.toolchain
	git archive $(OLD_COMMIT) | tar -x -C build/old
	$(MAKE) --no-print-directory --directory build/old build PRESET=release TARGET=$(OLD_TARGET)
	$(UPGRADE) --nodes 6 --rate 1200
	$(UPGRADE) --nodes 6 --rate 1200 --crashes

# From then on, the tests fail if a format of VERSION changes. See docs/internals/formats.md.
freeze-format:
	$(MAKE) --no-print-directory build PRESET=release TARGET=describe_formats
	build/release/bin/describe_formats $(VERSION) > build/release/formats.txt
	set -o noclobber; cat build/release/formats.txt > tests/formats/version-$(VERSION).txt

format: toolchain
	clang-format -i $(CXX_FILES)
	ruff format .

configure: build/$(PRESET)/build.ninja

build/$(PRESET)/build.ninja: CMakePresets.json | toolchain
	cmake --preset $(PRESET)

toolchain:
	@tools/create_toolchain.sh
