// Package peerpb has the messages between nodes as they travel. `make proto` generates it from peer.proto.
package peerpb
