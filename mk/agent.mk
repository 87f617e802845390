# The guest agent. It is static, so it runs in any root file system.
.PHONY: agent
build: agent

agent:
	go build -trimpath -ldflags=-s -tags nethttpomithttp2 -o bin/torpor-agent ./cmd/torpor-agent
