package daemon

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

func (d *daemon) openDoor(ctx context.Context, s *http.Server) (*listener.Listener, error) {
	front, err := listener.Listen(ctx, d.Listen, s)
	if err != nil {
		return nil, cannotListen(err)
	}
	if d.TLSCert != "" {
		if front.TLS, err = listener.LoadTLS(d.TLSCert, d.TLSKey, d.Log); err != nil {
			return nil, errors.Join(err, front.Close())
		}
	}
	front.IdleMemory, front.StallTimeout = d.crowdMemory(), cmp.Or(d.Stall, front.StallTimeout)
	s.ReadHeaderTimeout = front.StallTimeout / 2
	s.IdleTimeout = 5 * time.Minute
	d.metrics.Gauge("torpor_crowd_bytes", "Memory that is held for connections which are idle, or have yet to show a token.", front.IdleBytes)
	d.metrics.Counter("torpor_crowd_closed_total", "Such connections that were closed to make room.", front.ShedCount)
	return front, nil
}
