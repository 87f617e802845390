# A small Debian for the tests, the demo and a first template.
.PHONY: rootfs
rootfs: build/rootfs.tar

# Debian 12 and later have all of these.
ROOTFS_SUITE := $(shell . /etc/os-release; [ "$$ID" = debian ] && echo $$VERSION_CODENAME | grep . || echo bookworm)
ROOTFS_PACKAGES := ca-certificates,curl,git,nodejs,procps,python3

# This machine's own Debian sources, if it has any. With none, mmdebstrap uses its default.
ROOTFS_SOURCES := $(shell . /etc/os-release; [ "$$ID" = debian ] && \
	grep -ls '^[^\#]' /etc/apt/sources.list.d/debian.sources /etc/apt/sources.list | head -n 1)

# Manuals and translations are a fifth of the tree, and guests do not read them.
ROOTFS_TRIM := $(foreach d,man info locale doc,--dpkgopt='path-exclude=/usr/share/$(d)/*') \
	--dpkgopt='path-include=/usr/share/doc/*/copyright' --dpkgopt='path-include=/usr/share/man/man[0-9]'

build/rootfs.tar:
	@command -v mmdebstrap >/dev/null || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -y -qq --no-install-recommends mmdebstrap; }
	mkdir -p build
	tmp=$$(mktemp $@.XXXXXX) && trap 'rm -f $$tmp' EXIT && \
	mmdebstrap --variant=apt --format=tar --include=$(ROOTFS_PACKAGES) $(ROOTFS_TRIM) \
		--customize-hook='echo torpor >"$$1/etc/hostname"' \
		$(ROOTFS_SUITE) $$tmp $(ROOTFS_SOURCES) </dev/null && \
	chmod 644 $$tmp && mv $$tmp $@
