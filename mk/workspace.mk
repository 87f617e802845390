# The files of `torpor bench workspace`: real projects and the tools that work on them, from Debian and npm.
.PHONY: workspace-rootfs
workspace-rootfs: build/workspace.tar

# pylsp loads none of its plugins without setuptools, though its package does not depend on that.
WORKSPACE_PACKAGES := ca-certificates,git,procps,ripgrep,make,gcc,g++,libc6-dev,clangd,googletest,libgtest-dev
WORKSPACE_PACKAGES := $(WORKSPACE_PACKAGES),python3,python3-pylsp,python3-setuptools,python3-pytest,python3-sympy,python3-pandas,python3-flask,python3-watchdog
WORKSPACE_SOURCES := internal/lab/bench/workspace/rootfs

build/workspace.tar: $(wildcard $(WORKSPACE_SOURCES)/*)
	@$(call need,mmdebstrap,mmdebstrap)
	@$(call need,npm,npm)
	mk/cached.sh build $(ROOTFS_SOURCES) $(WORKSPACE_SOURCES)/* -- \
		mmdebstrap --variant=apt --format=tar --include=$(WORKSPACE_PACKAGES) $(ROOTFS_TRIM) --dpkgopt=force-unsafe-io \
		--customize-hook='echo localhost >"$$1/etc/hostname"' \
		--customize-hook='$(WORKSPACE_SOURCES)/projects.sh "$$1"' \
		$(ROOTFS_SUITE) @OUT@/workspace.tar $(ROOTFS_SOURCES)
