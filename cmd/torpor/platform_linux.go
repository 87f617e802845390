package main

import (
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
)

// serveNodeIfAsked runs a volume server or a build and exits, if a node has started this process for that.
func serveNodeIfAsked() {
	volume.Main()
	e2b.BuilderMain()
}

// checkAllowEgress finds a malformed entry before a long upload.
func checkAllowEgress(allow []string) error { return network.CheckAllow(allow) }
