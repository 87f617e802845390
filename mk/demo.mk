.PHONY: demo
demo: build rootfs
	@examples/demo.sh
