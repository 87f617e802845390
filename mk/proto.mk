# `make proto` generates the Go code of the messages between nodes. The result is committed, so no build needs this.
.PHONY: proto
proto:
	go run -C third_party/protobuf . $(CURDIR)/internal/node/peer/peerpb/peer.proto
