# `make test-planted` shows that each bug in test/planted is caught by its test. It needs root.
# For its options: make test-planted PLANTED=-help
.PHONY: test-planted
test-planted: build rootfs test-tools
	go run ./test/planted $(PLANTED)
