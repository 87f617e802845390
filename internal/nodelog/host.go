package nodelog

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"

	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
	"github.com/torpor-dev/torpor/internal/nodelog/wire"
	"github.com/torpor-dev/torpor/internal/support/handshakes"
)

// HostInFolder runs the keeper of a store that is a folder, for a node that stands alone or for a rebuild.
// That seals every log of any other process that runs it, so the caller must have the right to supersede that.
func HostInFolder(store string, cfg *tls.Config, log *slog.Logger) (_ Place, stop func(), _ error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Place{}, nil, err
	}
	k := keeper.Start(keeper.Config{Name: actor.FolderStore, Dir: filepath.Join(store, "keeper"), Shared: true, Log: log})
	return Place{Name: actor.FolderStore, Addr: l.Addr().String()}, Host(k, l, cfg), nil
}

// Host serves a keeper that has no server's port to share. stop closes the listener and the keeper.
func Host(k *keeper.Keeper, l net.Listener, cfg *tls.Config) (stop func()) {
	server := &http.Server{
		Handler:           http.NotFoundHandler(),
		TLSConfig:         cfg.Clone(),
		ReadHeaderTimeout: callTimeout,
		ErrorLog:          slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	server.TLSConfig.NextProtos = []string{"http/1.1"}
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

// HostCredentials returns credentials with which a gRPC server hands its keeper's connections to k.
func HostCredentials(k *keeper.Keeper, cfg *tls.Config) credentials.TransportCredentials {
	cfg = cfg.Clone()
	cfg.NextProtos = append(cfg.NextProtos, wire.Protocol)
	return dispatcher{TransportCredentials: credentials.NewTLS(cfg), keeper: k}
}

type dispatcher struct {
	credentials.TransportCredentials
	keeper *keeper.Keeper
}

func (d dispatcher) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := d.TransportCredentials.ServerHandshake(socket)
	if err != nil || info.(credentials.TLSInfo).State.NegotiatedProtocol != wire.Protocol {
		return conn, info, err
	}
	go d.keeper.Serve(dispatched{Conn: conn, socket: socket})
	return nil, nil, credentials.ErrConnDispatched
}

func (d dispatcher) Clone() credentials.TransportCredentials {
	return dispatcher{TransportCredentials: d.TransportCredentials.Clone(), keeper: d.keeper}
}

type dispatched struct {
	net.Conn
	socket net.Conn
}

func (d dispatched) NetConn() net.Conn { return d.socket }
