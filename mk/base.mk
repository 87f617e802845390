# The files of the ready templates: `base`, and what the code interpreter adds to it.
.PHONY: base
BASE_FILES := bin/base.tar.zst bin/code-interpreter-v1.tar.zst
base: $(BASE_FILES)

# They take over two minutes, so `make build` makes them while it compiles. Torpor runs
# without them, so a machine that cannot make them still gets a build.
.PHONY: base-begin
HAS_BASE := ls $(BASE_FILES) >/dev/null 2>&1
base-begin:
	@mkdir -p build; $(HAS_BASE) || { $(BASE_TOOLS); \
		echo "Making the files of the template base, with the log in build/base.log"; \
		exec 9>build/base.lock; flock 9; $(MAKE) --no-print-directory $(BASE_FILES) >build/base.log 2>&1 & }

build: base-begin
	@flock build/base.lock $(HAS_BASE) || \
		echo "This build has no template base. See why in build/base.log, and then run: make base" >&2

BASE_TOOLS = $(call need,mmdebstrap,mmdebstrap); $(call need,zstd,zstd)

BASE_PACKAGES := ca-certificates curl wget git openssh-client rsync iproute2 procps sudo less nano vim-tiny file jq ripgrep \
	unzip zip xz-utils bzip2 patch make gcc g++ pkgconf python-is-python3 python3-dev python3-pip python3-venv python3-pandas
INTERPRETER_PACKAGES := python3-ipykernel python3-matplotlib python3-scipy python3-sympy python3-requests python3-openpyxl python3-seaborn
# No build of a program uses these.
BASE_TRIM := $(foreach path,/usr/bin/*lto-dump* /usr/lib/*/libpython3*.a /usr/lib/*/gprofng/*, \
	--dpkgopt='path-exclude=$(path)')

# Debian's Node is years old, and conda-forge's is current.
ifeq ($(shell command -v micromamba),)
BASE_NODE = --include=nodejs,npm $(warning base gets Debian's Node. For a current one, install micromamba, and run: make -B base)
else
BASE_NODE = --customize-hook='deploy/base/node.sh "$$1" 24'
endif

$(BASE_FILES) &:
	@$(BASE_TOOLS)
	mk/cached.sh bin $(ROOTFS_SOURCES) deploy/base/* -- \
		timeout 15m mmdebstrap --variant=apt --include='$(BASE_PACKAGES)' $(ROOTFS_TRIM) $(BASE_TRIM) --dpkgopt=force-unsafe-io \
		$(BASE_NODE) \
		--customize-hook=deploy/base/settings.sh \
		--customize-hook='deploy/base/interpreter.sh "$$1" $(INTERPRETER_PACKAGES)' \
		--customize-hook='download /interpreter.tar.zst "@OUT@/code-interpreter-v1.tar.zst"' \
		--customize-hook='rm "$$1/interpreter.tar.zst"' \
		$(ROOTFS_SUITE) @OUT@/base.tar.zst $(ROOTFS_SOURCES)
