# The guest agent. It is static, so it runs in any root file system.
.PHONY: agent
build: agent

agent:
	go build -trimpath -ldflags='-s -checklinkname=0' -tags nethttpomithttp2,still -o bin/torpor-agent ./cmd/torpor-agent
