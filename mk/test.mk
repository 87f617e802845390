# `make test` sets up, builds, lints and runs every test. It needs root.
.PHONY: test test-unit test-tools test-race test-long test-system iproute2

# A file in mk/ whose tests need a tool adds it with `test-tools: its-target`.
test-tools:
	@$(call need,gcc,gcc libc6-dev)

# `torpor up --netns` runs ip.
build: iproute2
iproute2:
	@$(call need,ip,iproute2)

CORES := $(shell nproc)
# Timeouts only catch a hang.
TEST_TIMEOUT ?= $(shell [ $(CORES) -ge 16 ] && echo 15m || echo 90m)
# A test with real sandboxes keeps a few cores busy.
TEST_PACKAGES_AT_ONCE ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
# It also takes a few GB of disk.
TESTS_AT_ONCE ?= $(shell echo $$(( $(CORES) < 8 ? 2 : $(CORES) > 32 ? 10 : $(CORES) / 3 )))
TEST_FLAGS = -count=1 -timeout=$(TEST_TIMEOUT) -p=$(TEST_PACKAGES_AT_ONCE) -parallel=$(TESTS_AT_ONCE)

# These run real sandboxes, mounts or clusters, where the race detector would see little and cost much.
SYSTEM_PACKAGES := /(test|cmd|internal/sandbox/(gvisor|pager|cgroup|volume)|internal/lab/(verify|bench))(/|$$)|/internal/daemon$$

# These count bytes over thousands of cycles, and would take ten times as long under it.
LONG_TESTS := TestAnOldActorCostsWhatAYoungOneDoes|TestCostFollowsUseNotSize|TestManyActors|TestTheRegistryDoesNotGrowWithUse
LONG_PACKAGES := ./internal/storage/checkpoint ./internal/registry/server

test: build rootfs test-tools
	@[ "$$(id -u)" = 0 ] || { echo "The tests start sandboxes and mount images: run them as root." >&2; exit 1; }
	@$(MAKE) --no-print-directory --keep-going --jobs=$(shell [ $(CORES) -ge 16 ] && echo 4 || echo 1) lint test-race test-long workspace-rootfs
	@$(MAKE) --no-print-directory test-system
	@# The database changes without us, so a finding is shown here, and fails only `make vulncheck`.
	@$(MAKE) --no-print-directory vulncheck || echo "The tests have passed, but see what vulncheck says above." >&2

# `make test-unit` needs no root, and nothing built. It leaves out the packages whose tests start sandboxes, mounts, store
# servers or whole registries, and the few such tests in other packages. `make test` runs all of those.
NOT_UNIT_PACKAGES := /(test|cmd)(/|$$)|/internal/(daemon|registry/server|sandbox/(gvisor|cgroup|volume|volume/templatemount))$$
NOT_UNIT_PACKAGES := $(NOT_UNIT_PACKAGES)|/internal/storage/(store|datakey)(/|$$)
NOT_UNIT_TESTS := TestFolder|TestCopies|TestARuinedPackIsNotSearchedFrameByFrame|TestSpilledPagesLeaveRoomForTheStore
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestANamespaceReachesAMachineThatSetsARPIgnore|TestPortsAvoidTheOutgoingOnesOfANewNamespaceToo
# Newer kernels let only root put a filter on a TCP socket.
NOT_UNIT_TESTS := $(NOT_UNIT_TESTS)|TestAGracefulCloseAnswersAllWhoGotIn

test-unit:
	@go test -skip '^($(NOT_UNIT_TESTS)|$(LONG_TESTS))$$' $$(go list ./... | grep -Ev '$(NOT_UNIT_PACKAGES)')

# -p also limits the compiler, so each of these compiles first, on every core.
test-race:
	@export CGO_ENABLED=1; packages=$$(go list ./... | grep -Ev '$(SYSTEM_PACKAGES)') && \
	go list -race -test -export $$packages >/dev/null && go test -race $(TEST_FLAGS) -skip '$(LONG_TESTS)' $$packages

test-long:
	@go test $(TEST_FLAGS) -run '$(LONG_TESTS)' $(LONG_PACKAGES)

# `go test` starts packages in the order given, and runs a package that is named twice only once. In the order of their
# names, these would wait for a dozen others, and then run on alone at the end.
SLOWEST_PACKAGES := ./test ./test/faults ./test/e2b ./test/files

test-system:
	@packages=$$(go list ./... | grep -E '$(SYSTEM_PACKAGES)') && \
	go list -test -export $$packages >/dev/null && go test $(TEST_FLAGS) $(SLOWEST_PACKAGES) $$packages

# test/ops has systemd check the units in deploy/.
.PHONY: systemd-analyze
test-tools: systemd-analyze
systemd-analyze:
	@$(call need,systemd-analyze,systemd)

# test/examples runs the example in plain curl.
.PHONY: curl
test-tools: curl
curl:
	@$(call need,curl,curl)
