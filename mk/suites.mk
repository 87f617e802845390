# CPython's tests and stress-ng, in an actor that sleeps every second. See test/suites.
SUITES_PACKAGES := bubblewrap,gcc,iproute2,iptables,libc6-dev,libpython3.11-testsuite,mount,netbase,procps,python3,python3-venv,strace,stress-ng,tzdata

build/suites.tar:
	@$(call need,mmdebstrap,mmdebstrap)
	mk/cached.sh build $(ROOTFS_SOURCES) -- \
		mmdebstrap --variant=apt --format=tar --include=$(SUITES_PACKAGES) $(ROOTFS_TRIM) --dpkgopt=force-unsafe-io \
		$(ROOTFS_SUITE) @OUT@/suites.tar $(ROOTFS_SOURCES)

# It needs root, and about an hour on 6 cores. For one part: make suites SUITES_FLAGS='-run cpython/test_socket'
.PHONY: suites
suites: build build/suites.tar
	go run ./test/suites $(SUITES_FLAGS)
