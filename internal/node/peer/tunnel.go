package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// This file has what a router that is no node's asks of the nodes, besides attempts.

var (
	// SteadyQuestion asks whether a node has kept its lease lately, so that no outage can be why another has lost its own.
	// The argument is ignored.
	SteadyQuestion = Question[bool, bool]{"steady"}
	// RouterNotice tells a node that such a router runs, or with the state "down" that it has stopped. The answer means nothing.
	RouterNotice = Question[actor.Member, bool]{"note_router"}
	// RoutersQuestion asks a node for those that it has lately heard from. The argument is ignored.
	RoutersQuestion = Question[bool, []actor.Member]{"routers"}
	// PrepareQuestion has a node make a template that an actor needs. The answer means nothing.
	PrepareQuestion = Question[Prepare, bool]{"prepare"}
)

// Prepare names a ready-made template, or with Copy set, one that an owner needs its copy of.
type Prepare struct {
	Template string
	Copy     bool
	// Tenant is that owner. It is empty for the actors of no tenant.
	Tenant string
}

// HandleTunnels makes a server from NewServer join each tunnel to a connection from dial. Call it before s serves.
func HandleTunnels(s *http.Server, dial func(context.Context) (net.Conn, error)) {
	handle(s.Handler.(*methods), "tunnel", func(ctx context.Context, _ *bool, from io.Reader, send func(frame) error) error {
		conn, err := dial(ctx)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if err := send(frame{}); err != nil { // This frame says that the tunnel is open.
			return err
		}
		go func() { _, _ = io.Copy(conn, from) }() // An answer may still come after a write has failed.
		_, err = io.Copy(frameWriter(send), conn)
		return err
	})
}

type frameWriter func(frame) error

func (send frameWriter) Write(p []byte) (int, error) { return len(p), send(frame{Answer: p}) }

// Tunnel returns a connection to the API of the node at addr. ctx bounds only the wait for it.
func (d *Dialer) Tunnel(ctx context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	lasting, end := context.WithCancel(context.Background())
	outcome := make(chan error, 2)
	go func() {
		defer far.Close()
		err := d.Node(addr).(remote).call(lasting, "tunnel", true, readHalf{far}, func(f frame) error {
			if len(f.Answer) == 0 {
				outcome <- nil
				return nil
			}
			_, err := far.Write(f.Answer)
			return err
		})
		outcome <- errors.Join(errors.New("the tunnel did not open"), err)
	}()
	conn := tunnel{near, end}
	select {
	case err := <-outcome:
		if err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		return conn, nil
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), conn.Close())
	}
}

// tunnel ends its call when it is closed.
type tunnel struct {
	net.Conn
	end context.CancelFunc
}

func (t tunnel) Close() error {
	t.end()
	return t.Conn.Close()
}

// readHalf is the body of a tunnel's call. net/http closes that when the node has ended the call, and the last frames may still be unread.
type readHalf struct{ net.Conn }

func (h readHalf) Close() error { return h.SetReadDeadline(time.Now()) }
