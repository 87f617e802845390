# A node runs mke2fs to make a template's image, and resize2fs, debugfs and e2fsck to grow an actor's.
.PHONY: volume
build: volume

volume:
	@$(call need,mke2fs,e2fsprogs)
