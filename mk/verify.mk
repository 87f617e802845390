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

# An outsider's check of test/promises/promises.md, on a cluster under load and faults. It needs root, and takes about ten minutes.
# It is no part of `make test`, because open bugs still break some of its rules. For its options: make check-promises CHECK=--help
.PHONY: check-promises
check-promises: build rootfs python3
	test/promises/check/run.py $(CHECK)
