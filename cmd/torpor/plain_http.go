//go:build linux

package main

import (
	"fmt"
	"net"

	"github.com/torpor-dev/torpor/internal/daemon"
)

// checkPlainHTTP refuses to serve the API without TLS on an address that other machines may reach.
// Each request has a token, which anybody on the way could read and use.
func checkPlainHTTP(cfg daemon.Config, tlsEndsElsewhere bool) error {
	if cfg.TLSCert != "" || tlsEndsElsewhere {
		return nil
	}
	addr, err := net.ResolveTCPAddr("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if !addr.IP.IsLoopback() {
		return fmt.Errorf("--listen %s would take tokens over the network in the clear: "+
			"give --tls-cert and --tls-key, or --tls-ends-elsewhere if a proxy or a private link protects them", cfg.Listen)
	}
	return nil
}
