package main

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/daemon"
)

func TestPlainHTTPIsServedOnlyOnLoopbackUnlessTLSEndsElsewhere(t *testing.T) {
	t.Parallel()
	for listen, isLoopback := range map[string]bool{
		"127.0.0.1:7420": true, "127.0.1.1:7420": true, "[::1]:7420": true, "localhost:7420": true,
		":7420": false, "0.0.0.0:7420": false, "[::]:7420": false, "192.0.2.1:7420": false,
	} {
		if err := checkPlainHTTP(daemon.Config{Listen: listen}, false); (err == nil) != isLoopback {
			t.Errorf("%s without TLS: %v", listen, err)
		}
		if err := checkPlainHTTP(daemon.Config{Listen: listen}, true); err != nil {
			t.Errorf("%s behind a proxy: %v", listen, err)
		}
		if err := checkPlainHTTP(daemon.Config{Listen: listen, TLSCert: "tls.crt"}, false); err != nil {
			t.Errorf("%s with a certificate: %v", listen, err)
		}
	}
	shell{}.fails(t, "--tls-ends-elsewhere", "node", "--dir", t.TempDir(), "--listen", "0.0.0.0:7420")
}
