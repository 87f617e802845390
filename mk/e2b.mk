# E2B's SDK, the packages that are built on it, and a Node for them: Debian's is too old. Both come from npm, at the versions in the lock file.
.PHONY: e2b-sdk bench-e2b
test-tools: e2b-sdk
e2b-sdk: test/e2b/node_modules/.package-lock.json test/e2b/packages/node_modules/.package-lock.json
	@mkdir -p build && ln -sf ../$$(echo test/e2b/node_modules/node-linux-*/bin/node) build/node && test -x build/node

test/%/node_modules/.package-lock.json: test/%/package-lock.json
	@$(call need,npm,npm)
	cd test/$* && npm ci --ignore-scripts --no-bin-links --no-audit --no-fund

# It starts a cluster of its own, and needs root. For its options: make bench-e2b E2B_BENCH=--help
bench-e2b: build base e2b-sdk
	build/node test/e2b/bench.mjs $(E2B_BENCH)
