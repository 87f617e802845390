package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const shortLease = 2 * time.Second

// waitingNode takes an attempt's Wait to serve it. Its other methods panic.
type waitingNode struct {
	Node
	ended chan error
}

func (n waitingNode) Serve(ctx context.Context, a *Attempt, emit func(Event) error) error {
	_ = emit(Event{Stage: Delivered})
	err := wait.Sleep(ctx, a.Wait)
	n.ended <- err
	return err
}

// wire stands between a Dialer and a node. It counts what passes, and drops it all once it is cut.
type wire struct {
	*Dialer
	addr               string
	node               waitingNode
	connections, bytes atomic.Int64
	cut                atomic.Bool
	hungUp             chan struct{}
}

type wireEnd struct {
	*wire
	to net.Conn
}

func (e wireEnd) Write(p []byte) (int, error) {
	e.bytes.Add(int64(len(p)))
	if e.cut.Load() {
		return len(p), nil
	}
	return e.to.Write(p)
}

func newWire(t *testing.T) *wire {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	listen := func() net.Listener {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	near, far := listen(), listen()
	w := &wire{Dialer: NewDialer(records, keys.TLS(), shortLease), addr: near.Addr().String(), hungUp: make(chan struct{}, 8)}
	w.node.ended = make(chan error, 8)
	server := NewServer(w.node, records, keys.TLS(), shortLease, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { server.Close() })
	go server.ServeTLS(far, "", "")
	go func() {
		for {
			router, err := near.Accept()
			if err != nil {
				return
			}
			node, err := net.Dial("tcp", far.Addr().String())
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() {
				router.Close()
				node.Close()
			})
			w.connections.Add(1)
			go io.Copy(wireEnd{w, router}, node)
			go func() {
				io.Copy(wireEnd{w, node}, router)
				w.hungUp <- struct{}{}
			}()
		}
	}()
	return w
}

func (w *wire) serve(ctx context.Context, takes time.Duration, delivered func()) error {
	return w.Node(w.addr).Serve(ctx, &Attempt{Wait: takes}, func(Event) error {
		delivered()
		return nil
	})
}

// connect makes calls until one has been answered. A handshake has half of a lease, which a crowded machine may miss.
func (w *wire) connect(t *testing.T) {
	t.Helper()
	err := ErrUnsent
	for began := time.Now(); errors.Is(err, ErrUnsent) && time.Since(began) < time.Minute; {
		err = w.serve(t.Context(), 0, func() {})
	}
	if err != nil {
		t.Fatal(err)
	}
	<-w.node.ended
	for len(w.hungUp) > 0 {
		<-w.hungUp
	}
}

func manyNodes(n int) (nodes []actor.Node) {
	for i := range n {
		nodes = append(nodes, actor.Node{Addr: fmt.Sprint("unused-", i)})
	}
	return nodes
}

func TestAnIdleConnectionIsKeptAndCarriesNothing(t *testing.T) {
	t.Parallel()
	w := newWire(t)
	w.SetNodes(manyNodes(200))
	w.connect(t)
	connections := w.connections.Load()
	// The call's last bytes may be late. Pings would come in every lease.
	for before, leases := int64(-1), 0; w.bytes.Load() != before; leases++ {
		if leases == 5 {
			t.Fatalf("an idle connection carried %d bytes", w.bytes.Load()-before)
		}
		before = w.bytes.Load()
		time.Sleep(shortLease)
	}
	// A call that says nothing for longer than a lease is not taken for silence, at either end.
	if err := w.serve(t.Context(), shortLease*3/2, func() {}); err != nil || w.connections.Load() != connections {
		t.Errorf("the next call ended with %v, on connection %d", err, w.connections.Load())
	}
}

func TestBothEndsGiveUpACallWhoseConnectionFallsSilent(t *testing.T) {
	t.Parallel()
	w := newWire(t)
	w.connect(t)
	atRouter := w.serve(t.Context(), time.Minute, func() { w.cut.Store(true) })
	if atNode := <-w.node.ended; atRouter == nil || atNode == nil {
		t.Errorf("the router got %v, and the node %v", atRouter, atNode)
	}
}

func TestASilentConnectionIsClosedThoughItsCallWasGivenUp(t *testing.T) {
	t.Parallel()
	w := newWire(t)
	w.connect(t)
	time.Sleep(shortLease / 2)
	w.cut.Store(true)
	brief, cancel := context.WithTimeout(t.Context(), shortLease/4)
	defer cancel()
	_ = w.serve(brief, 0, func() {})
	<-w.hungUp
}

func TestAmongManyNodesAConnectionMakesWayOnceItsCallHasEnded(t *testing.T) {
	t.Parallel()
	w := newWire(t)
	nodes := manyNodes(1000)
	w.SetNodes(nodes)
	w.connect(t)
	err := w.serve(t.Context(), shortLease/4, func() {
		for _, n := range nodes[:keptAmongMany] {
			w.Node(n.Addr) // This dials nothing.
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	<-w.hungUp
}
