# The clients in Python and TypeScript. `make clients` writes their packages in build/clients.
.PHONY: clients client-tools generate-clients lint-clients

# Debian's Python is the one that sees Debian's packages.
DEBIAN_PYTHON := /usr/bin/python3
TS_TOOLS := clients/typescript/node_modules/.package-lock.json

client-tools: $(TS_TOOLS)
	@$(call need,httpx,python3-httpx)
	@$(call need,flit,flit)
	@$(DEBIAN_PYTHON) -c 'import ensurepip, yaml' 2>/dev/null || $(call install,python3-venv python3-yaml)

$(TS_TOOLS): clients/typescript/package-lock.json
	@$(call need,npm,npm)
	cd clients/typescript && npm ci --ignore-scripts --no-bin-links --no-audit --no-fund

test-tools: clients
clients: build/clients
build/clients: $(TS_TOOLS) $(shell find clients -name node_modules -prune -o -name dist -prune -o -name __pycache__ -prune -o -type f -print) \
		| client-tools
	rm -rf $@ $@.new clients/*/dist && mkdir -p $@.new
	cd clients/python && $(DEBIAN_PYTHON) -c 'from flit_core import buildapi; buildapi.build_wheel("$(CURDIR)/$@.new")'
	cd clients/typescript && npm pack --silent --offline --pack-destination $(CURDIR)/$@.new
	mv $@.new $@

# Run this after a change to docs/openapi.yaml, or to a method of the Python client.
generate-clients: client-tools
	cd clients/python && $(DEBIAN_PYTHON) -m generate
	cd clients/typescript && npm run --silent generate

lint-scripts: lint-clients
lint-clients: client-tools script-linters
	cd clients/python && $(DEBIAN_PYTHON) -m generate --check && mypy --cache-dir $(CURDIR)/build/mypy
	@cd clients/typescript && npm run --silent generate -- --check || { echo 'Run `make generate-clients`.' >&2; exit 1; }
	cd clients/typescript && npm run --silent lint
