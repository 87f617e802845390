# gVisor needs this Go release. The go command fetches it if it is missing.
export GOTOOLCHAIN := go1.27.3
export CGO_ENABLED := 0

.DEFAULT_GOAL := build
.PHONY: build torpor clean

# Each file in mk/ adds what it makes to `build`, or a target of its own.
include $(wildcard mk/*.mk)

build: torpor

torpor:
	go build -trimpath -o bin/torpor ./cmd/torpor

clean:
	rm -rf bin build
