# gVisor with our patches. See third_party/gvisor/README.md.
.PHONY: sandbox
build: sandbox

sandbox:
	@command -v gcc >/dev/null && command -v patch >/dev/null && test -e /usr/include/linux/unistd.h || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -y -qq gcc libc6-dev patch; }
	@third_party/gvisor/build.sh bin/sandbox
