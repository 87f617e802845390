package node

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

// lateHandshakes is a guest whose kernel finishes each handshake only when the test says so.
type lateHandshakes struct {
	Instance
	dialled chan halfOpen
}

type halfOpen struct {
	net.Conn
	queued chan struct{}
}

func (c halfOpen) Queued() <-chan struct{} { return c.queued }

func (g lateHandshakes) Dial(context.Context, int) (net.Conn, error) {
	conn := halfOpen{queued: make(chan struct{})}
	g.dialled <- conn
	return conn, nil
}

func TestARequestConnectsOnceTheGuestHasQueuedTheConnectionBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guest := lateHandshakes{dialled: make(chan halfOpen, 3)}
		var l line
		for i := range 3 {
			x := &exchange{queuedRequest: &queuedRequest{}, lifetime: t.Context(), instance: guest, port: 80, concurrent: true}
			l.join(x)
			var made net.Conn
			if i == 0 { // The actor's goroutine makes the first connection to a port.
				made, _ = guest.Dial(t.Context(), 80)
			}
			go x.connect(made)
		}
		for range 3 {
			synctest.Wait()
			if open := len(guest.dialled); open != 1 {
				t.Fatalf("%d handshakes are under way, and could end in any order", open)
			}
			close((<-guest.dialled).queued)
		}
	})
}
