package peer

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// tappedListener hands the test each socket that it accepts.
type tappedListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn.(*net.TCPConn)
	}
	return conn, err
}

// watchedNode is a node's server, as one end of a lifeline.
type watchedNode struct {
	server       *http.Server
	port         net.Listener
	socket       *net.TCPConn
	stopWatching func()
}

func TestOnlyTheEndOfAProcessCountsAsADeath(t *testing.T) {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name   string
		happen func(watchedNode)
		dead   bool
	}{
		{"the kernel closes the sockets of a killed process", func(n watchedNode) {
			n.port.Close()
			n.socket.Close()
		}, true},
		{"the node shuts down", func(n watchedNode) { n.server.Shutdown(context.Background()) }, true},
		{"a firewall resets the lifeline, and refuses new connections", func(n watchedNode) {
			n.port.Close()
			n.socket.SetLinger(0)
			n.socket.Close()
		}, false},
		{"a firewall only refuses new connections", func(n watchedNode) {
			n.port.Close()
			time.AfterFunc(100*time.Millisecond, n.stopWatching)
		}, false},
		{"a proxy closes the idle lifeline", func(n watchedNode) { n.socket.Close() }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			// No other test uses this address, so nobody takes the port once it is closed.
			port, err := net.Listen("tcp", "127.0.77.1:0")
			if err != nil {
				t.Fatal(err)
			}
			tapped := tappedListener{port, make(chan *net.TCPConn, 1+portChecks)}
			server := NewServer(nil, records, keys.TLS(), time.Minute, slog.New(slog.DiscardHandler))
			defer server.Close()
			go server.ServeTLS(tapped, "", "")

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			dialer := NewDialer(records, keys.TLS(), time.Minute)
			line, err := dialer.dialLifeline(ctx, port.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			c.happen(watchedNode{server: server, port: port, socket: <-tapped.accepted, stopWatching: cancel})
			if dead := dialer.endsInDeath(ctx, line, port.Addr().String(), func(context.Context) {}); dead != c.dead {
				t.Errorf("taken for dead: %t", dead)
			}
		})
	}
}

// The proxy's kernel closes its sockets and its port, just as that of a dead node would.
func TestTheDeathOfAProxyIsNotTakenForTheNodes(t *testing.T) {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	listen := func() net.Listener {
		port, err := net.Listen("tcp", "127.0.77.2:0")
		if err != nil {
			t.Fatal(err)
		}
		return port
	}
	nodePort, proxyPort := listen(), listen()
	server := NewServer(nil, records, keys.TLS(), time.Minute, slog.New(slog.DiscardHandler))
	defer server.Close()
	go server.ServeTLS(nodePort, "", "")
	accepted := make(chan net.Conn, 1)
	go func() {
		defer close(accepted)
		in, err := proxyPort.Accept()
		if err != nil {
			return
		}
		accepted <- in
		// A port below the ephemeral ones cannot be the watcher's by chance.
		for port := 20000; port < 21000; port++ {
			from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 77, 2), Port: port}}
			if out, err := from.Dial("tcp", nodePort.Addr().String()); err == nil {
				defer out.Close()
				go io.Copy(in, out)
				_, _ = io.Copy(out, in)
				return
			}
		}
	}()

	dialer := NewDialer(records, keys.TLS(), time.Minute)
	line, err := dialer.dialLifeline(t.Context(), proxyPort.Addr().String())
	proxyPort.Close()
	if in := <-accepted; in != nil {
		in.Close()
	}
	if err == nil && dialer.endsInDeath(t.Context(), line, proxyPort.Addr().String(), func(context.Context) {}) {
		t.Error("a node that serves is taken for dead")
	}
}
