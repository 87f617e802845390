# The guest of `torpor verify`. It is static, so it is its own root file system.
.PHONY: verify-guest
build: verify-guest

verify-guest:
	go build -trimpath -ldflags=-s -o bin/verify-guest ./internal/lab/verify/guest

# Its partitions are rules in the cluster's own network namespaces.
.PHONY: nftables
test-tools: nftables
nftables:
	@$(call need,nft,nftables)

# A check of test/promises/promises.md, on four clusters under load and faults. It needs root, and about 12 minutes of 32 cores.
# It is no part of `make test`, because it needs a quiet machine. For its options: make check-promises CHECK=--help
.PHONY: check-promises
check-promises: build rootfs python3
	test/promises/check/run.py $(CHECK)

# `make test-race-cluster` plays faults on real clusters whose nodes, members and clients have the race detector. It needs root.
# It is no part of `make test`, because so slow a node can miss the scenarios' deadlines.
.PHONY: test-race-cluster
RACE_PARTS ?= kill drain waiting-crash ladder lost-registry harsh
test-race-cluster: build rootfs e2b-sdk python3 nftables
	@$(call need,gcc,gcc libc6-dev)
	rm -rf build/race && mkdir build/race && cp -a bin build/race/bin
	CGO_ENABLED=1 third_party/etcd/build.sh -race -o build/race/bin/torpor ./cmd/torpor
	test/faults/race.sh build/race/bin/torpor $(RACE_PARTS)
