# An archive of bin/, a Debian package and their checksums, in build/release.
.PHONY: release
release: build
	@$(MAKE) --no-print-directory base
	rm -rf build/release
	deploy/release.sh bin build/release
