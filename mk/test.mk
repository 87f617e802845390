# `make test` sets up, builds, lints and runs every test. It needs root.
.PHONY: test test-affected test-queue test-unit test-tools test-known-bugs test-strict soak iproute2

# A file in mk/ whose tests need a tool adds it with `test-tools: its-target`.
test-tools:
	@$(call need,gcc,gcc libc6-dev)

# `torpor up --netns` runs ip.
build: iproute2
iproute2:
	@$(call need,ip,iproute2)

# This runs a command, and then names the tests that this machine could not run.
REPORT_SKIPS := test/skip/report.sh

empty :=
# $(call any,NAMES) is a pattern for -run or -skip that matches exactly those tests.
any = ^($(subst $(empty) $(empty),|,$(strip $(1))))$$
TEST_NAMES := sed -n 's/^func \(Test[A-Za-z0-9_]*\)(t .*/\1/p'

# The tests of open bugs are expected to fail: see test/knownbug. The known issues name them all, and internal/lint checks that.
KNOWN_BUG_TESTS = $(shell grep -E '^\| [A-Z]+-[0-9]+ ' docs/known-issues.md | grep -oE '\bTest[A-Z]\w+')

# test/queue makes every other target that the tests need, beside the tests that do not need it.
# TESTS chooses packages and tests: make test TESTS='-run Fork ./test'. For the rest: make test TESTS=-help
test: test-queue
	@$(REPORT_SKIPS) $(QUEUE) $(TESTS)

# This runs the lint, and the tests that the changes since origin/main can reach, uncommitted ones too. SINCE names another base.
test-affected: test-queue
	@$(REPORT_SKIPS) $(QUEUE) -affected -since '$(SINCE)' $(TESTS)

# This repeats tests on crowded cores with short stalls, to draw failures that come by chance. It takes TESTS too.
SOAK ?= 10m
soak: test-queue
	@$(QUEUE) -soak $(SOAK) $(TESTS)

# This also plays the long and the large scripts of test/knownissues, which `make test` skips.
KNOWN_BUG_SCENARIOS := TestUnaidedScenarios/.* TestStarvedScenarios/.* TestScenarios/full-small-machine
test-known-bugs: export HEAVY_KNOWN_BUGS := 1
test-known-bugs: test-queue
	@$(REPORT_SKIPS) $(QUEUE) -run '$(call any,$(KNOWN_BUG_TESTS) $(KNOWN_BUG_SCENARIOS))'

QUEUE := build/queue
# Debian's packages are installed first and at once, since two runs of apt-get would fail on each other's locks.
# Tests have no route out, and some run the go command. So every module is fetched now, those of other systems too.
test-queue:
	@[ "$$(id -u)" = 0 ] || { echo "The tests start sandboxes and mount images: run them as root." >&2; exit 1; }
	@$(NEED_GO)
	@missing=$$($(MISSING_PACKAGES)); [ -z "$$missing" ] || $(call install,$$missing)
	@go mod download
	@go build -o $(QUEUE) ./test/queue

# `make test-unit` needs no root, and nothing built. It leaves out the packages whose tests start sandboxes, mounts, store
# servers or whole registries, and the few such tests in other packages. `make test` runs all of those.
NOT_UNIT_PACKAGES := /(test|cmd)(/|$$)|/internal/(daemon|registry/server|sandbox/(gvisor|cgroup|volume|volume/templatemount))$$
NOT_UNIT_PACKAGES := $(NOT_UNIT_PACKAGES)|/internal/storage/(store|datakey)(/|$$)
NOT_UNIT_TESTS := TestFolder|TestCopies|TestARuinedPackIsNotSearchedFrameByFrame|TestSpilledPagesLeaveRoomForTheStore
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestANamespaceReachesAMachineThatSetsARPIgnore|TestPortsAvoidTheOutgoingOnesOfANewNamespaceToo
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestAStoppedClusterKeepsItsReservedPorts|TestANodeThatCannotBeReconnectedIsFoundHopeless
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestAPrunePassesOverARottenInode|TestAPackWithARottenInodeIsDamageThatARereadMends
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestFullServersKeepTheirGarbageForASaveThatWaitsOnAnotherNode
# Newer kernels let only root put a filter on a TCP socket.
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestAGracefulCloseAnswersAllWhoGotIn|TestAnIsolatedProcessHasNoRouteOut
# These count bytes over thousands of cycles.
LONG_TESTS := TestAnOldActorCostsWhatAYoungOneDoes|TestCostFollowsUseNotSize|TestManyActors|TestTheRegistryDoesNotGrowWithUse

test-unit:
	@$(REPORT_SKIPS) go test -skip '$(call any,$(NOT_UNIT_TESTS) $(LONG_TESTS) $(KNOWN_BUG_TESTS))' $$(go list ./... | grep -Ev '$(NOT_UNIT_PACKAGES)')

# `make test-strict` runs the tests that have a harder form: see test/strict. It is no part of `make test`.
# In ./test, those are the tests that ask for it, or use a shared cluster, or a cluster in a cgroup.
STRICT_TESTS_OF_CLUSTERS = $(shell cat test/*_test.go | grep -E '^func |strict\.On|(onEach|one\.get|four\.get|clusterInCgroup).t\b' | \
	grep -B1 -v '^func ' | $(TEST_NAMES))

test-strict: export STRICT_TESTS := 1
test-strict: test-queue
	@status=0; \
	$(QUEUE) -run '$(call any,$(sort $(filter-out $(KNOWN_BUG_TESTS),$(STRICT_TESTS_OF_CLUSTERS))))' ./test || status=1; \
	$(QUEUE) -run 'AGuestsExitUndoes|ExpectsOtherRollbacks|ClientsLastBytes|GetsTheClientsBytes' ./test/agent ./test/requestpath || status=1; \
	$(QUEUE) -run WhatEachReleaseStored ./test/upgrade || status=1; \
	go test -count=1 -timeout=25m -run '^(TestNamesAreBounded|TestVacuumsRaceWrites|TestHardCases)$$/^calls-in-a-queue$$' \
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
