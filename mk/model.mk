# The tests in test/model check the protocol with Spin.
.PHONY: spin
test-tools: spin
spin:
	@$(call need,spin,spin gcc libc6-dev)
