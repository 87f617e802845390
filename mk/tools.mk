# The files of `torpor bench first-use --rootfs`: everyday tools with Java, and a project with npm's cache of its packages.
.PHONY: tools-rootfs
tools-rootfs: build/tools.tar

TOOLS_PACKAGES := git,procps,ripgrep,python3,npm,default-jdk-headless
TOOLS_PROJECT := internal/lab/bench/firstuse/rootfs/project.sh

build/tools.tar: $(TOOLS_PROJECT) $(wildcard internal/lab/bench/workspace/rootfs/package*.json)
	@$(call need,mmdebstrap,mmdebstrap)
	@$(call need,npm,npm)
	mkdir -p build
	tmp=$$(mktemp $@.XXXXXX) && trap 'rm -f $$tmp' EXIT && \
	mmdebstrap --variant=apt --format=tar --include=$(TOOLS_PACKAGES) $(ROOTFS_TRIM) --dpkgopt=force-unsafe-io \
		--customize-hook='echo localhost >"$$1/etc/hostname"' \
		--customize-hook='echo 127.0.0.1 localhost >"$$1/etc/hosts"' \
		--customize-hook='$(CURDIR)/$(TOOLS_PROJECT) "$$1"' \
		$(ROOTFS_SUITE) $$tmp $(ROOTFS_SOURCES) </dev/null && \
	chmod 644 $$tmp && mv $$tmp $@
