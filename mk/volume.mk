# A node runs mke2fs to make a template's image, and resize2fs and e2fsck to grow an actor's.
.PHONY: volume
build: volume

volume:
	@test -x /sbin/mke2fs || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -y -qq e2fsprogs; }
