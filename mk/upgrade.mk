# test/upgrade stores actors with real builds of the released commits, and opens them with today's.
.PHONY: old-builds
old-builds:
	@test/upgrade/build.sh
