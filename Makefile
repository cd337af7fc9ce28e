# Every target creates the toolchain in .toolchain and builds what it needs.
PRESET ?= release
JOBS ?= $(shell nproc)

export PATH := $(CURDIR)/.toolchain/bin:$(PATH)
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export TABLETDB_BINARY := $(CURDIR)/build/$(PRESET)/bin/tabletdb

TOOLCHAIN := .toolchain/environment.yml
CXX_FILES = $(shell find src tests -name '*.cc' -o -name '*.h')

.PHONY: build configure demo format lint test

build: configure
	cmake --build --preset $(PRESET) --parallel $(JOBS) $(if $(TARGET),--target $(TARGET))

configure: build/$(PRESET)/build.ninja

build/$(PRESET)/build.ninja: CMakePresets.json | $(TOOLCHAIN)
	cmake --preset $(PRESET)

$(TOOLCHAIN): FORCE
	@tools/create_toolchain.sh
FORCE:

format: $(TOOLCHAIN)
	clang-format -i $(CXX_FILES)
	ruff format .
