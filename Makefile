# Entry points for a fresh Debian 12 machine. Each installs the packages that it lacks; CMake does the build.
PREFIX ?= /usr/local
JOBS ?= $(shell scripts/count-jobs)
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
DEMO_BASE_PORT ?= 10000

configure = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
compile = cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

.PHONY: build demo install package test build-tests run-tests lint test-packages clean
.NOTPARALLEL:

build:
	@scripts/install-packages scripts/packages.txt
	@test -f $(BUILD_DIRECTORY)/build.ninja || $(configure) -DPOMONA_TESTS=OFF
	$(compile) --target pomona pomonad

demo: build
	$(BUILD_DIRECTORY)/bin/pomona demo --base-port $(DEMO_BASE_PORT)

install: build
	cmake --install $(BUILD_DIRECTORY) --prefix "$(abspath $(PREFIX))"

package: build
	@scripts/install-packages scripts/packaging-packages.txt
	cd $(BUILD_DIRECTORY) && cpack

test: build-tests run-tests

build-tests: test-packages
	@$(configure) -DPOMONA_TESTS=ON
	$(compile)

run-tests:
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure --progress --no-tests=error
	POMONA_BIN=$(abspath $(BUILD_DIRECTORY))/bin /usr/bin/python3 -m pytest -n $$(( ($(JOBS) + 3) / 4 ))

lint: test-packages
	@scripts/install-packages scripts/lint-packages.txt
	@$(configure) -DPOMONA_TESTS=ON
	$(compile) --target wire
	scripts/lint $(BUILD_DIRECTORY) $(JOBS)

test-packages:
	@scripts/install-packages scripts/packages.txt scripts/packaging-packages.txt scripts/test-packages.txt

clean:
	rm -rf build build-*/
