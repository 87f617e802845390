//go:build !linux

package main

func init() { register("", group("node", "Drain a node. A node itself runs only on Linux")) }

func serveNodeIfAsked() {}

// checkAllowEgress leaves that check to the node, which makes it too.
func checkAllowEgress([]string) error { return nil }
