# A small Debian for the tests, the demo and a first template.
.PHONY: rootfs
rootfs: build/rootfs.tar build/python.tar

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

# Most tests need only Python, curl and a shell. Each imports its tar into a cluster of its own, so this one leaves out Node, git and Perl.
NOT_FOR_PYTHON := ./usr/bin/git* ./usr/bin/node* ./usr/bin/perl* ./usr/lib/git-core ./usr/lib/*/libicu* ./usr/lib/*/libnode* \
	./usr/lib/*/libperl* ./usr/lib/*/perl* ./usr/share/nodejs ./usr/share/perl* ./usr/lib/*/gconv ./usr/share/doc

build/python.tar: build/rootfs.tar
	tmp=$$(mktemp $@.XXXXXX) && trap 'rm -f $$tmp' EXIT && set -f && \
	tar --delete --wildcards $(NOT_FOR_PYTHON) <$< >$$tmp && \
	chmod 644 $$tmp && mv $$tmp $@
