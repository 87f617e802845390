# test/upgrade stores actors with real builds of the released commits, and opens them with today's.
.PHONY: old-builds
old-builds:
	@test/upgrade/build.sh

# It also rolls a cluster from today's program to one with the next format.
.PHONY: next-build
next-build:
	@test/upgrade/next.sh
