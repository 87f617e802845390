# The files of the template `base`: those of `make rootfs`, with npm, pip, sudo and an account.
.PHONY: base
base: bin/base.tar.zst

# They take a minute and a half, so `make build` makes them while it compiles. Torpor runs
# without them, so a machine that cannot make them still gets a build.
.PHONY: base-begin
base-begin:
	@mkdir -p build; test -e bin/base.tar.zst || { $(BASE_TOOLS); \
		echo "Making the files of the template base, with the log in build/base.log"; \
		exec 9>build/base.lock; flock 9; $(MAKE) --no-print-directory base >build/base.log 2>&1 & }

build: base-begin
	@flock build/base.lock test -e bin/base.tar.zst || \
		echo "This build has no template base. See why in build/base.log, and then run: make base" >&2

BASE_TOOLS = $(call need,mmdebstrap,mmdebstrap); $(call need,zstd,zstd)

# Each command of E2B's SDK reads /etc/profile, so that is spared a process.
bin/base.tar.zst:
	@$(BASE_TOOLS)
	mkdir -p bin
	tmp=$$(mktemp --suffix=.tar.zst bin/.base-XXXXXX) && trap 'rm -f $$tmp' EXIT && \
	timeout 15m mmdebstrap --variant=apt --include=$(ROOTFS_PACKAGES),less,npm,python3-venv,sudo $(ROOTFS_TRIM) \
		--dpkgopt=force-unsafe-io \
		--customize-hook='echo localhost >"$$1/etc/hostname"' \
		--customize-hook='sed -i "s/\$$(id -u)/\$${EUID:-&}/" "$$1/etc/profile"' \
		--customize-hook='chroot "$$1" useradd --create-home --shell /bin/bash --groups sudo user' \
		--customize-hook='echo "user ALL=(ALL:ALL) NOPASSWD: ALL" >"$$1/etc/sudoers.d/user"' \
		$(ROOTFS_SUITE) $$tmp $(ROOTFS_SOURCES) </dev/null && \
	chmod 644 $$tmp && mv $$tmp $@
