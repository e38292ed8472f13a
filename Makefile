# Entry points for a fresh Debian 12 machine. Each installs the packages that it lacks; CMake does the build.
PREFIX ?= /usr/local
JOBS ?= $(shell scripts/count-jobs)
BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
# OFF skips the profile-guided optimization of `make build`, which compiles src/core twice after each change there.
PGO ?= ON
DEMO_BASE_PORT ?= 10000
PYTEST_OPTIONS ?=
FUZZ_OPTIONS ?= -max_total_time=60
TARGETS ?= pomona pomonad
TEST ?= scenario_test
FILTER ?= *
BASE ?= main

configure_in = cmake -S . -B $(1) -G Ninja --log-level=WARNING -DPOMONA_UNITY_BUILD=ON $(CMAKE_OPTIONS)
configure = $(call configure_in,$(BUILD_DIRECTORY))
profile_mode = $(if $(filter OFF,$(PGO)),OFF,USE)
training_directory = $(BUILD_DIRECTORY)/training
compile = cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
run_ctest = ctest --test-dir $(1) --parallel $(JOBS) --output-on-failure --progress --no-tests=error \
  --timeout 900 --output-junit $(2)-results.xml
run_pytest = POMONA_BIN=$(abspath $(1))/bin /usr/bin/python3 -m pytest \
  -n $$(( ($(JOBS) + 3) / 4 )) --junit-xml=$(1)/pytest-results.xml $(PYTEST_OPTIONS)
# Sanitizers provoke false warnings in library headers, so warnings are left to the optimized build.
sanitized_options = -DCMAKE_BUILD_TYPE=Sanitized -DCMAKE_CXX_FLAGS_SANITIZED="-O1 -g1 -w -D_GLIBCXX_ASSERTIONS"
# Relative paths let several checkouts share one compiler cache.
dev_options = -DPOMONA_UNITY_BUILD=OFF -DCMAKE_BUILD_TYPE=Dev -DCMAKE_CXX_FLAGS_DEV="-O1 -g1 -DNDEBUG" \
  -DCMAKE_CXX_COMPILER_LAUNCHER="env;CCACHE_BASEDIR=$(CURDIR);CCACHE_NOHASHDIR=1;ccache" \
  -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold

.PHONY: build programs configure-build dev dev-test demo install package test build-tests run-tests configure-asan \
  build-asan test-asan test-asan-virtual-time test-asan-real-time build-tsan test-tsan build-fuzzers fuzz \
  test-known-issues test-known-issues-extended test-mutations lint lint-changed test-packages clean
.NOTPARALLEL:

build: configure-build $(if $(filter USE,$(profile_mode)),$(training_directory)/report.txt)
	@$(configure) -DPOMONA_PROFILE=$(profile_mode)
	$(compile) --target pomona pomonad

# The demo and the tests use the profile of an earlier `make build`, but create none.
programs: configure-build
	$(compile) --target pomona pomonad

configure-build:
	@scripts/install-packages scripts/packages.txt
	@test -f $(BUILD_DIRECTORY)/build.ninja || $(configure) -DPOMONA_TESTS=OFF

# The simulator runs the router's core through failures of each kind, with tunnels that no benchmark uses. It needs no
# port and no real time, and its verdict does not stop the build.
$(training_directory)/report.txt: $(shell find src/core src/emulation -type f)
	@rm -rf $(training_directory)
	@$(configure) -DPOMONA_PROFILE=GENERATE
	$(compile) --target pomona
	@find $(BUILD_DIRECTORY) -name '*.gcda' -delete
	$(BUILD_DIRECTORY)/bin/pomona workload generate workloads/pomona-60 --output $(training_directory) --seed 1009 \
	  --tunnels 3000 --protected 100 --churn 10 --rest-ms 4000 \
	  --phases conduit:quiet,site:burst-20,router:wave,link:second-50,silent-cut
	-$(BUILD_DIRECTORY)/bin/pomona sim run $(training_directory) --cores 3 >$@ 2>&1

# The quickest rebuild after an edit. TARGETS=all also builds every test.
dev: test-packages
	@scripts/install-packages scripts/dev-packages.txt
	@test -f build-dev/build.ninja || $(call configure_in,build-dev) $(dev_options)
	cmake --build build-dev --parallel $(JOBS) --target $(TARGETS)

# TEST is a GoogleTest program, or the file or name of a scenario. FILTER narrows a program or file to some cases.
dev-test:
	@scripts/dev-test '$(TEST)' '$(FILTER)'

demo: programs
	$(BUILD_DIRECTORY)/bin/pomona demo --base-port $(DEMO_BASE_PORT)

install: build
	cmake --install $(BUILD_DIRECTORY) --prefix "$(abspath $(PREFIX:~/%=$(HOME)/%))"

package: build
	@scripts/install-packages scripts/packaging-packages.txt
	cd $(BUILD_DIRECTORY) && cpack

test: build-tests run-tests

build-tests: test-packages
	@$(configure) -DPOMONA_TESTS=ON
	$(compile)

# Runs the second suite also if the first one fails.
run-tests:
	$(call run_ctest,$(BUILD_DIRECTORY),ctest); status=$$?; $(call run_pytest,$(BUILD_DIRECTORY)) && exit $$status

# One Clang build with ASan, UBSan and coverage counters serves the tests and the fuzzers.
configure-asan: test-packages
	@scripts/install-packages scripts/sanitizer-packages.txt
	@$(call configure_in,build-asan) $(sanitized_options) \
	  -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 -DPOMONA_SANITIZERS=address,undefined \
	  -DPOMONA_FUZZERS=ON -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link

build-asan: configure-asan
	cmake --build build-asan --parallel $(JOBS)

test-asan: test-asan-virtual-time test-asan-real-time

# These tests have no deadline, so they can share the machine.
test-asan-virtual-time: build-asan
	$(call run_ctest,build-asan,virtual-time) --label-exclude real_time

test-asan-real-time: build-asan
	$(call run_ctest,build-asan,real-time) --label-regex real_time; status=$$?; \
	  $(call run_pytest,build-asan) -m sanitized && exit $$status

build-fuzzers: configure-asan
	cmake --build build-asan --parallel $(JOBS) --target fuzzers

# FUZZERS="link_frame config" selects fuzzers.
fuzz: build-fuzzers
	scripts/fuzz build-asan $(JOBS) $(FUZZ_OPTIONS)

build-tsan: test-packages
	@$(call configure_in,build-tsan) $(sanitized_options) \
	  -DPOMONA_SANITIZERS=thread -DPOMONA_TESTS=OFF
	cmake --build build-tsan --parallel $(JOBS) --target pomonad

# Only the daemon is instrumented. `pomona` starts the pomonad that lies beside it.
test-tsan: programs build-tsan
	cp $(BUILD_DIRECTORY)/bin/pomona build-tsan/bin/
	TSAN_OPTIONS=halt_on_error=1 $(call run_pytest,build-tsan) -m sanitized

# A stage of its own, because its load would disturb the deadlines of the other tests.
test-known-issues: known_issue_markers = known_issue and not extended
test-known-issues-extended: known_issue_markers = extended
test-known-issues test-known-issues-extended: test-packages programs
	@scripts/install-packages scripts/forwarding-packages.txt
	$(call run_pytest,$(BUILD_DIRECTORY)) -m "$(known_issue_markers)" \
	  --junit-xml=$(BUILD_DIRECTORY)/known-issues-results.xml tests/known_issues

test-mutations: test-packages
	tests/mutations/check_mutations.py build-mutations --jobs $(JOBS)

# clang-tidy reads each file by itself, which also proves that it includes what it uses.
lint: test-packages
	@scripts/install-packages scripts/lint-packages.txt
	@$(call configure_in,build-lint) -DPOMONA_UNITY_BUILD=OFF
	cmake --build build-lint --parallel $(JOBS) --target wire
	scripts/lint build-lint $(JOBS)

# Lints what has changed since the commit BASE.
lint-changed:
	@scripts/install-packages scripts/lint-packages.txt
	@$(MAKE) --no-print-directory dev TARGETS=wire
	scripts/lint build-dev $(JOBS) $(BASE)

test-packages:
	@scripts/install-packages scripts/packages.txt scripts/packaging-packages.txt scripts/test-packages.txt

clean:
	rm -rf build build-*/
