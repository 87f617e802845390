# `make test` sets up, builds, lints and runs every test. It needs root.
.PHONY: test test-steps test-unit test-tools test-race test-long test-faults test-system test-apart test-known-bugs test-strict iproute2

# A file in mk/ whose tests need a tool adds it with `test-tools: its-target`.
test-tools:
	@$(call need,gcc,gcc libc6-dev)

# `torpor up --netns` runs ip.
build: iproute2
iproute2:
	@$(call need,ip,iproute2)

CORES := $(shell nproc)
# Timeouts only catch a hang.
TEST_TIMEOUT ?= $(shell [ $(CORES) -ge 16 ] && echo 25m || echo 90m)
TEST_PACKAGES_AT_ONCE ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
# A package with real sandboxes runs several clusters at once. Every cluster's servers go ahead of every cluster's guests, so
# guests get no processor for a minute at a time if the servers alone can fill the machine: see journal/steady-tests.md.
SYSTEM_PACKAGES_AT_ONCE ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))
# A test with real sandboxes keeps a few cores busy, and takes a few GB of disk.
TESTS_AT_ONCE ?= $(shell echo $$(( $(CORES) < 8 ? 2 : $(CORES) > 32 ? 10 : $(CORES) / 3 )))
# This runs a command, and then names the tests that this machine could not run.
REPORT_SKIPS := test/skip/report.sh
TEST_FLAGS = -count=1 -timeout=$(TEST_TIMEOUT) -p=$(TEST_PACKAGES_AT_ONCE) -parallel=$(TESTS_AT_ONCE)

# These run real sandboxes, mounts or clusters, where the race detector would see little and cost much.
SYSTEM_PACKAGES := /(test|cmd|internal/sandbox/(gvisor|pager|cgroup|volume)|internal/lab/(verify|bench))(/|$$)|/internal/daemon$$

# These count bytes over thousands of cycles, and would take ten times as long under it.
LONG_TESTS := TestAnOldActorCostsWhatAYoungOneDoes|TestCostFollowsUseNotSize|TestManyActors|TestTheRegistryDoesNotGrowWithUse
LONG_PACKAGES := ./internal/storage/checkpoint ./internal/registry/server

empty :=
# $(call any,NAMES) is a pattern for -run or -skip that matches exactly those tests.
any = ^($(subst $(empty) $(empty),|,$(strip $(1))))$$
TEST_NAMES := sed -n 's/^func \(Test[A-Za-z0-9_]*\)(t .*/\1/p'
# $(call packages_of,FILES) lists the packages that the files are in.
packages_of = $(sort $(addprefix ./,$(dir $(1))))

# The tests of open bugs are expected to fail: see test/knownbug. Some wedge a process or swamp the machine, so they run last.
KNOWN_BUG_FILES = $(shell grep -rlF --include='*_test.go' --exclude-dir=lint --exclude-dir=knownbug 'if knownbug.Open' client cmd internal test)
KNOWN_BUG_TESTS = $(shell cat /dev/null $(KNOWN_BUG_FILES) | grep -B1 -F 'if knownbug.Open' | $(TEST_NAMES))

# The tests in these files fill gigabytes, or each play a disaster on a cluster of their own.
# They run apart from the tests that keep deadlines.
APART_FILES := $(wildcard test/hostile/*_test.go test/scripts/*_test.go) test/e2b/hard_cases_test.go \
	$(addprefix test/,hard_limit_test.go olddisk_audit_test.go reclaim_deadlock_test.go scattered_mappings_test.go wake_gaps_test.go)
APART_TESTS = $(shell cat $(APART_FILES) | $(TEST_NAMES))

test: build rootfs test-tools
	@[ "$$(id -u)" = 0 ] || { echo "The tests start sandboxes and mount images: run them as root." >&2; exit 1; }
	@$(REPORT_SKIPS) $(MAKE) --no-print-directory test-steps

test-steps:
	@$(MAKE) --no-print-directory --keep-going --jobs=$(shell [ $(CORES) -ge 16 ] && echo 4 || echo 1) lint test-race test-long workspace-rootfs
	@$(MAKE) --no-print-directory --keep-going --jobs=1 test-faults test-system test-apart test-known-bugs
	@# The database changes without us, so a finding is shown here, and fails only `make vulncheck`.
	@$(MAKE) --no-print-directory vulncheck || echo "The tests have passed, but see what vulncheck says above." >&2

# `make test-unit` needs no root, and nothing built. It leaves out the packages whose tests start sandboxes, mounts, store
# servers or whole registries, and the few such tests in other packages. `make test` runs all of those.
NOT_UNIT_PACKAGES := /(test|cmd)(/|$$)|/internal/(daemon|registry/server|sandbox/(gvisor|cgroup|volume|volume/templatemount))$$
NOT_UNIT_PACKAGES := $(NOT_UNIT_PACKAGES)|/internal/storage/(store|datakey)(/|$$)
NOT_UNIT_TESTS := TestFolder|TestCopies|TestARuinedPackIsNotSearchedFrameByFrame|TestSpilledPagesLeaveRoomForTheStore
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestANamespaceReachesAMachineThatSetsARPIgnore|TestPortsAvoidTheOutgoingOnesOfANewNamespaceToo
# Newer kernels let only root put a filter on a TCP socket.
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestAGracefulCloseAnswersAllWhoGotIn|TestAnIsolatedProcessHasNoRouteOut

test-unit:
	@$(REPORT_SKIPS) go test -skip '$(call any,$(NOT_UNIT_TESTS) $(LONG_TESTS) $(KNOWN_BUG_TESTS))' $$(go list ./... | grep -Ev '$(NOT_UNIT_PACKAGES)')

# `go test` starts packages in the order given, and runs a package that is named twice only once. In the order of their
# names, these would wait for a dozen others, and then run on alone at the end.
SLOWEST_RACE_PACKAGES := $(addprefix ./internal/,router registry/server storage/checkpoint daemon/catalog)
SLOWEST_PACKAGES := ./test ./test/requestpath ./internal/sandbox/gvisor ./internal/sandbox/volume ./test/files

# -p also limits the compiler, so each of these compiles first, on every core.
test-race:
	@export CGO_ENABLED=1; packages=$$(go list ./... | grep -Ev '$(SYSTEM_PACKAGES)') && \
	go list -race -test -export $$packages >/dev/null && \
	$(REPORT_SKIPS) go test -race $(TEST_FLAGS) -skip '$(LONG_TESTS)|$(call any,$(KNOWN_BUG_TESTS))' $(SLOWEST_RACE_PACKAGES) $$packages

test-long:
	@go test $(TEST_FLAGS) -run '$(LONG_TESTS)' $(LONG_PACKAGES)

# The scenarios fill the machine by themselves, with a cluster of four nodes for every four cores.
test-faults:
	@$(REPORT_SKIPS) go test $(TEST_FLAGS) -skip '$(call any,$(KNOWN_BUG_TESTS))' ./test/faults

test-system:
	@packages=$$(go list ./... | grep -E '$(SYSTEM_PACKAGES)' | grep -v '/test/faults$$') && \
	go list -test -export $$packages >/dev/null && \
	$(REPORT_SKIPS) go test $(TEST_FLAGS) -p=$(SYSTEM_PACKAGES_AT_ONCE) \
		-skip '$(call any,$(APART_TESTS) $(KNOWN_BUG_TESTS))' $(SLOWEST_PACKAGES) $$packages

test-apart:
	@go test $(TEST_FLAGS) -parallel=$(shell echo $$(( ($(TESTS_AT_ONCE) + 1) / 2 ))) \
		-run '$(call any,$(filter-out $(KNOWN_BUG_TESTS),$(APART_TESTS)))' $(call packages_of,$(APART_FILES))

# This prints a line for each test of an open bug, and keeps their whole output in build/known-bugs.log.
test-known-bugs:
	@[ -z "$(KNOWN_BUG_TESTS)" ] || { \
	go test -v $(TEST_FLAGS) -run '$(call any,$(KNOWN_BUG_TESTS))' $(call packages_of,$(KNOWN_BUG_FILES)) >build/known-bugs.log 2>&1; \
	status=$$?; sed -n 's/^    [a-z0-9_]*\.go:[0-9]*: \(known bug [^:]*\).*/\1/p; /^ok/p; /^FAIL/p; /^--- FAIL/p' build/known-bugs.log; \
	[ $$status = 0 ] || echo "See build/known-bugs.log." >&2; exit $$status; }

# `make test-strict` runs the tests that have a harder form: see test/strict. It is no part of `make test`.
# In ./test, those are the tests that use a shared cluster, or a cluster in a cgroup.
STRICT_TESTS_OF_CLUSTERS = $(shell cat test/*_test.go | grep -E '^func |(onEach|one\.get|four\.get|clusterInCgroup).t\b' | \
	grep -B1 -v '^func ' | $(TEST_NAMES))

test-strict: export STRICT_TESTS := 1
test-strict: build rootfs e2b-sdk
	@status=0; \
	go test $(TEST_FLAGS) -run '$(call any,$(sort $(filter-out $(KNOWN_BUG_TESTS),$(STRICT_TESTS_OF_CLUSTERS))))' ./test || status=1; \
	go test $(TEST_FLAGS) -run '^(TestNamesAreBounded|TestVacuumsRaceWrites|TestHardCases)$$/^calls-in-a-queue$$' \
		./internal/template/rootfs ./internal/storage/store/seaweed ./test/e2b || status=1; \
	exit $$status

# test/ops has systemd check the units in deploy/.
.PHONY: systemd-analyze
test-tools: systemd-analyze
systemd-analyze:
	@$(call need,systemd-analyze,systemd)

# test/scripts is in Python.
.PHONY: python3
test-tools: python3
python3:
	@$(call need,python3,python3)

# A script makes a certificate.
.PHONY: openssl
test-tools: openssl
openssl:
	@$(call need,openssl,openssl)

# test/examples runs the example in plain curl.
.PHONY: curl
test-tools: curl
curl:
	@$(call need,curl,curl)
