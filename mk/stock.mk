# Unpatched gVisor, the peer of `torpor bench full --peer`. It is no part of `make build`.
.PHONY: stock
test-tools: stock

stock:
	@$(call need,gcc,gcc libc6-dev)
	@third_party/gvisor/stock.sh bin/stock
