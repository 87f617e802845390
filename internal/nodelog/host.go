package nodelog

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
	"github.com/torpor-dev/torpor/internal/support/handshakes"
)

// Host serves a keeper that has no server's port to share, such as that of a node which stands alone.
// stop closes the listener and the keeper.
func Host(k *keeper.Keeper, l net.Listener, credentials *tls.Config) (stop func()) {
	server := &http.Server{
		Handler:           http.NotFoundHandler(),
		TLSConfig:         credentials.Clone(),
		ReadHeaderTimeout: callTimeout,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	k.Attach(server)
	handshakes.Bound(server)
	served := make(chan error, 1)
	go func() { served <- server.Serve(tls.NewListener(l, server.TLSConfig)) }()
	return func() {
		k.Close()
		server.Close()
		<-served
	}
}
