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
	@$(call need,mmdebstrap,mmdebstrap)
	mk/cached.sh build $(ROOTFS_SOURCES) -- mmdebstrap --variant=apt --format=tar --include=$(ROOTFS_PACKAGES) $(ROOTFS_TRIM) \
		--customize-hook='echo torpor >"$$1/etc/hostname"' \
		$(ROOTFS_SUITE) @OUT@/rootfs.tar $(ROOTFS_SOURCES)

# Most tests need only Python, curl and a shell. Each imports its tar into a cluster of its own, so this one leaves out Node, git and Perl.
NOT_FOR_PYTHON := ./usr/bin/git* ./usr/bin/node* ./usr/bin/perl* ./usr/lib/git-core ./usr/lib/*/libicu* ./usr/lib/*/libnode* \
	./usr/lib/*/libperl* ./usr/lib/*/perl* ./usr/share/nodejs ./usr/share/perl* ./usr/lib/*/gconv ./usr/share/doc

build/python.tar: build/rootfs.tar
	tmp=$$(mktemp $@.XXXXXX) && trap 'rm -f $$tmp' EXIT && set -f && \
	tar --delete --wildcards $(NOT_FOR_PYTHON) <$< >$$tmp && \
	chmod 644 $$tmp && mv $$tmp $@
