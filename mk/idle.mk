# Claude Code and Codex, for test/idle. Both come from npm, at the versions in the lock file.
.PHONY: idle-agents
test-tools: idle-agents
idle-agents: test/idle/node_modules/.package-lock.json
