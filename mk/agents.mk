# The files of `torpor bench agents`: the small Debian of `make rootfs`, with the coding agent pi from npm in /opt/agent.
.PHONY: agents-rootfs
agents-rootfs: build/agents.tar

AGENTS_SOURCES := internal/lab/bench/codingagent/rootfs

build/agents.tar: build/rootfs.tar $(wildcard $(AGENTS_SOURCES)/*)
	@$(call need,npm,npm)
	tmp=$$(mktemp -d $@.XXXXXX) && trap 'rm -rf $$tmp' EXIT && \
	mkdir -p $$tmp/opt/agent && cp $(AGENTS_SOURCES)/package*.json $$tmp/opt/agent && \
	(cd $$tmp/opt/agent && npm ci --ignore-scripts --no-audit --no-fund) && \
	cp build/rootfs.tar $$tmp/agents.tar && \
	tar --append --file $$tmp/agents.tar --directory $$tmp --owner=0 --group=0 ./opt/agent && \
	mv $$tmp/agents.tar $@
