# test/dashboard drives a real browser.
.PHONY: chromium
test-tools: chromium
chromium:
	@$(call need,chromium,chromium)
