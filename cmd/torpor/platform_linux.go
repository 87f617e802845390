package main

import (
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
)

// serveVolumesIfAsked runs a volume server and exits, if this process was started as one.
func serveVolumesIfAsked() { volume.Main() }

// checkAllowEgress finds a malformed entry before a long upload.
func checkAllowEgress(allow []string) error { return network.CheckAllow(allow) }
