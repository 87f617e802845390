# An archive of bin/, a Debian package, an OCI image and their checksums, in build/release.
.PHONY: release release-tools container-runtime
release: build release-tools
	@$(MAKE) --no-print-directory base
	rm -rf build/release
	deploy/release.sh bin build/release

release-tools: build/image-os.tar
	go build -o build/oci-image ./deploy/image

# The image's lower layer: the least of Debian, with what the package depends on, and an init.
build/image-os.tar:
	@$(call need,mmdebstrap,mmdebstrap)
	mk/cached.sh build $(ROOTFS_SOURCES) -- mmdebstrap --variant=essential --format=tar --include=ca-certificates,e2fsprogs,iproute2,tini \
		--dpkgopt=force-unsafe-io --dpkgopt='path-exclude=/usr/share/man/*' --dpkgopt='path-exclude=/usr/share/locale/*' \
		--customize-hook='echo torpor >"$$1/etc/hostname"; : >"$$1/etc/resolv.conf"; rm -rf "$$1"/etc/apt/sources.list*' \
		$(ROOTFS_SUITE) @OUT@/image-os.tar $(ROOTFS_SOURCES)

# test/release unpacks the image and runs it.
container-runtime:
	@$(call need,runc,runc)
	@$(call need,umoci,umoci)

test-tools: release-tools container-runtime
