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
