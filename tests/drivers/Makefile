# Builds the fleet applications into build/drivers. Run through `make drivers` in the repository root.
OUTPUT := $(abspath ../../build/drivers)

.PHONY: all
all: $(addprefix $(OUTPUT)/,go/fleet go/transactions java/fleet.jar node/installed rust/debug/fleet spark/installed) \
     $(patsubst python/%.txt,$(OUTPUT)/python-%/installed,$(wildcard python/*.txt))

$(OUTPUT)/go/fleet: $(wildcard go/*)
	cd go && CGO_ENABLED=0 go build -buildvcs=false -o $@
	@touch $@

$(OUTPUT)/go/transactions: $(wildcard ../../tools/transactions/*)
	cd ../../tools/transactions && CGO_ENABLED=0 go build -buildvcs=false -o $@
	@touch $@

$(OUTPUT)/java/fleet.jar: java/pom.xml java/src/main/java/Fleet.java
	rm -rf $(@D)
	mvn --batch-mode --quiet --file java/pom.xml package

$(OUTPUT)/node/installed: node/package.json node/package-lock.json
	mkdir -p $(@D) && cp $^ $(@D)
	cd $(@D) && npm ci --no-audit --no-fund --loglevel=error
	@touch $@

$(OUTPUT)/rust/debug/fleet: rust/Cargo.toml rust/Cargo.lock rust/src/main.rs
	cd rust && cargo build --quiet --locked --target-dir $(OUTPUT)/rust
	@touch $@

$(OUTPUT)/spark/installed: spark/pom.xml
	rm -rf $(@D)
	mvn --batch-mode --quiet --file $< -DoutputDirectory=$(@D) \
	  org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies
	@touch $@

# Both Python drivers provide the module `cassandra`, and use LZ4 by default wherever it is installed. So
# each combination has its own environment.
$(OUTPUT)/python-%/installed: python/%.txt
	python -m venv --clear $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	@touch $@
