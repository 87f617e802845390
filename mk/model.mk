# The tests in test/model check the protocol with Spin.
.PHONY: spin
test-tools: spin
spin:
	@$(call need,spin,spin gcc libc6-dev)

# `make test-models` also searches the larger bounds, one at a time. The journal has the results.
.PHONY: test-models
test-models: spin
	go test -count=1 -timeout=2h -parallel=1 -v ./test/model -large
