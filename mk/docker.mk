# The files of examples/compose: Debian with Docker and Compose, and one image for the containers, so that none is pulled.
.PHONY: docker-rootfs
test-tools: docker-rootfs
docker-rootfs: build/docker.tar

DOCKER_PACKAGES := curl,docker-compose,docker.io,fuse3,iproute2,mount,procps,s3fs
# Nothing here runs these, and they would be a fifth of the files.
DOCKER_TRIM := $(foreach path,/usr/bin/ctr /usr/bin/dnet /usr/sbin/ovrouter /usr/bin/containerd-shim /usr/bin/containerd-shim-runc-v1 \
	/usr/lib/*/perl/5.*/CORE/* /usr/lib/*/perl/5.*/auto/Encode/* /usr/lib/*/gconv/*,--dpkgopt='path-exclude=$(path)')
DOCKER_HOOK := examples/compose/image.sh

build/docker.tar: $(DOCKER_HOOK)
	@$(call need,mmdebstrap,mmdebstrap)
	mk/cached.sh build $(ROOTFS_SOURCES) $(DOCKER_HOOK) -- \
		mmdebstrap --variant=essential --format=tar --include=$(DOCKER_PACKAGES) $(ROOTFS_TRIM) $(DOCKER_TRIM) --dpkgopt=force-unsafe-io \
		--customize-hook='echo localhost >"$$1/etc/hostname"' \
		--customize-hook='chroot "$$1" update-alternatives --set iptables /usr/sbin/iptables-legacy' \
		--customize-hook='$(DOCKER_HOOK) "$$1"' \
		$(ROOTFS_SUITE) @OUT@/docker.tar $(ROOTFS_SOURCES)
