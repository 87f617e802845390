package daemon

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/builder"
)

// buildPatience is how long a build on this node tries a call while the cluster is full or out of reach. It is a judgement.
const buildPatience = 5 * time.Minute

// newBuilder returns a builder that calls this node's own API with a token, so that it can do only what the token may.
func (d *daemon) newBuilder(token string) *builder.Builder {
	own := *d.listener.Addr().(*net.TCPAddr)
	if own.IP.IsUnspecified() {
		own.IP = net.IPv4(127, 0, 0, 1)
	}
	api := client.New("http://"+own.String(), token)
	transport := api.HTTP.Transport.(*http.Transport)
	transport.IdleConnTimeout = 5 * time.Second // Each call of the SDK has a client of its own.
	if d.listener.TLS != nil {
		api.URL = "https://" + own.String()
		// The other end is this process's own socket, whose certificate need not name its address.
		transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
	}
	api = api.Retrying()
	api.KeepTrying = func(_ error, _ int, spent time.Duration) bool { return spent < buildPatience }
	return &builder.Builder{API: api, Agent: filepath.Join(d.Bin, "torpor-agent")}
}
