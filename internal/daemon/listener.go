package daemon

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

// listenForClients opens the clients' port, and sets the timeouts of the server that will serve it.
func (d *daemon) listenForClients(s *http.Server) (*listener.Listener, error) {
	socket, err := d.listen(d.Listen)
	if err != nil {
		return nil, cannotListen(err)
	}
	l, err := listener.New(socket, s)
	if err != nil {
		return nil, err
	}
	if d.TLSCert != "" {
		if l.TLS, err = listener.LoadTLS(d.TLSCert, d.TLSKey, d.Log); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	l.IdleMemory = d.idleConnMemory()
	l.StallTimeout = cmp.Or(d.Stall, l.StallTimeout)
	s.ReadHeaderTimeout = l.StallTimeout / 2
	s.IdleTimeout = 5 * time.Minute
	d.metrics.Gauge("torpor_crowd_bytes", "Memory that is held for connections which are idle, or have yet to show a token.", l.IdleBytes)
	d.metrics.Counter("torpor_crowd_closed_total", "Such connections that were closed to make room.", l.ShedCount)
	return l, nil
}
