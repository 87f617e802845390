# `make test-cuts` plays every partial cut between nodes, members and store servers, one way and both ways, and times the answers.
# It takes about ten minutes, and root. `make test` plays three of them.
.PHONY: test-cuts
test-cuts: export EVERY_CUT := 1
test-cuts: test-queue
	@$(REPORT_SKIPS) $(QUEUE) -run TestSleepersAreServedThroughAPartialCut ./test
