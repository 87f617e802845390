package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A lifeline is a connection on which only a node writes, and which it never closes while it serves. When the node's process ends,
// its kernel closes the connection in the orderly way, with a FIN. A stall, a partition or a firewall can bring silence,
// a reset or a refusal, but never a FIN. So a lifeline tells a dead node from one that only cannot be reached.
//
// A proxy that dies sends a FIN too. So the node says which port the connection comes from, and a connection is a
// lifeline only if that is the watcher's own. Behind a proxy there is none, and a dead node's lease runs out.

// lifelineProtocol is the name by which a TLS handshake asks for a lifeline.
const lifelineProtocol = "torpor-lifeline-3"

var errIndirect = errors.New("something between the two nodes has made a connection of its own")

// These values are judgements.
const (
	// lifelineDialTimeout is long because nothing waits for a lifeline, and the node may only be busy.
	lifelineDialTimeout = 30 * time.Second
	// redialAfter is the pause before a lifeline is made again.
	redialAfter = time.Second
	// A dying process may close its port a moment after its lifelines. So the port is tried up to portChecks times.
	portChecks     = 20
	portCheckEvery = 25 * time.Millisecond
)

// acceptLifelines has s send pulses down each lifeline until the other end closes it, or s shuts down.
func acceptLifelines(s *http.Server, lease time.Duration) {
	serving, shutDown := context.WithCancel(context.Background())
	s.RegisterOnShutdown(shutDown)
	hold := func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
		holding, letGo := context.WithCancel(serving)
		defer letGo()
		context.AfterFunc(holding, func() { conn.Close() })
		// These bytes also say that the whole handshake has been read. A socket that is closed with unread bytes sends no FIN.
		if _, err := conn.Write(portOf(conn.RemoteAddr())); err == nil {
			go sendPulses(holding, conn, lease)
			_, _ = io.Copy(io.Discard, conn)
		}
	}
	s.TLSConfig = cmp.Or(s.TLSConfig, &tls.Config{}).Clone()
	s.TLSConfig.NextProtos = []string{lifelineProtocol}
	s.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){lifelineProtocol: hold}
}

// portOf returns the port of a TCP address, in two bytes.
func portOf(addr net.Addr) []byte {
	parsed, _ := netip.ParseAddrPort(addr.String()) // Any other address has port 0.
	return binary.BigEndian.AppendUint16(nil, parsed.Port())
}

// AwaitDeath keeps a lifeline to the node at addr. It returns nil once that node's process is known to have ended,
// and an error when ctx ends. It misses the death of a whole machine, and a death while there is no lifeline.
// Meanwhile it calls suspect as takePulses says.
func (d *Dialer) AwaitDeath(ctx context.Context, addr string, suspect func(context.Context)) error {
	for {
		line, err := d.dialLifeline(ctx, addr)
		if err == nil && d.endsInDeath(ctx, line, addr, suspect) {
			return nil
		}
		if err := wait.Sleep(ctx, redialAfter); err != nil {
			return err
		}
	}
}

// dialLifeline returns a lifeline once the node holds its other end.
func (d *Dialer) dialLifeline(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, lifelineDialTimeout)
	defer cancel()
	line, err := d.lifelineDialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { line.Close() })
	defer stop()
	seen := make([]byte, 2)
	_, err = io.ReadFull(line, seen)
	if err == nil && !bytes.Equal(seen, portOf(line.LocalAddr())) {
		err = errIndirect
	}
	if err != nil {
		line.Close()
		return nil, err
	}
	return line, nil
}

// endsInDeath waits for a lifeline to end, closes it, and reports whether the node's process has ended.
func (d *Dialer) endsInDeath(ctx context.Context, line net.Conn, addr string, suspect func(context.Context)) bool {
	d.Lifelines.Add(1)
	defer d.Lifelines.Add(-1)
	defer line.Close()
	stop := context.AfterFunc(ctx, func() { line.Close() })
	defer stop()
	if takePulses(ctx, line, d.lease, suspect) != io.EOF {
		return false
	}
	// A proxy on the way may close a connection too. So the node's port must also refuse a new one.
	for range portChecks {
		another, err := d.dialLifeline(ctx, addr)
		if err == nil {
			another.Close()
			return false
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
		if wait.Sleep(ctx, portCheckEvery) != nil {
			break
		}
	}
	return false
}
