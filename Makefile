# gVisor needs this Go release. The go command fetches it if it is missing.
export GOTOOLCHAIN := go1.27.3
export CGO_ENABLED := 0
# The same flags everywhere, so that builds, lint and tests share one cache.
export GOFLAGS += -trimpath -buildvcs=false
export PATH := $(PATH):/usr/local/go/bin:/usr/sbin:/sbin

# $(call install,PACKAGES) installs Debian packages.
install = { apt-get update -qq && \
	DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -y -qq --no-install-recommends $(1); }
# $(call need,COMMAND,PACKAGES) installs them if COMMAND is missing.
need = command -v $(1) >/dev/null || $(call install,$(2))
NEED_GO := command -v go >/dev/null || { echo "Install Go 1.21 or later: see https://go.dev/doc/install" >&2; exit 1; }

.DEFAULT_GOAL := build
.PHONY: build torpor check-packages clean

# Each file in mk/ adds what it makes to `build`, or a target of its own.
include $(wildcard mk/*.mk)

build: torpor

# `torpor version` prints this. Only the linker sees it, so a new commit recompiles nothing. It is empty outside a checkout.
COMMIT = $(shell test -e .git && git rev-parse HEAD 2>/dev/null)

torpor:
	@$(NEED_GO)
	@$(call need,patch,patch)
	third_party/go/patched.sh third_party/etcd/build.sh -ldflags '-X main.commit=$(COMMIT)' -o bin/torpor ./cmd/torpor

# This command finds every use of `need` that `make demo` and `make test` can reach, and prints the packages that are missing.
MISSING_PACKAGES = sed -n 's/.*call need,\([^,]*\),\([a-z0-9 -]*\)).*/\1 \2/p' Makefile $(filter-out mk/cgroup2.mk,$(wildcard mk/*.mk)) | \
	sort -u | while read -r command packages; do command -v $$command >/dev/null || printf ' %s' "$$packages"; done

check-packages:
	@missing=$$($(MISSING_PACKAGES)); \
	[ -z "$$missing" ] && echo "No package is missing." || { echo "These packages are missing:$$missing"; exit 1; }

clean:
	rm -rf bin build
