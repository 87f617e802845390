package network

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// shouter intercepts every connection, and puts what the guest sends in upper case.
type shouter struct{}

func (shouter) Covers(name string) bool { return name == "keyed.test" }

func (shouter) Relay(string, uint16) Relay {
	return func(_ context.Context, guest, server net.Conn) {
		go func() {
			buf := make([]byte, 100)
			for {
				n, err := guest.Read(buf)
				if err != nil {
					return
				}
				server.Write(bytes.ToUpper(buf[:n]))
			}
		}()
		io.Copy(guest, server)
	}
}

func (g *guest) connectIntercepted(t *testing.T, gate Gate, allow ...string) *Network {
	policy, err := NewPolicy(allow, nil, nil)
	must(t, err)
	policy.Intercept(shouter{})
	nw, err := New(g.link, policy)
	must(t, err)
	t.Cleanup(nw.Close)
	nw.OpenEgress(gate)
	return nw
}

func TestWhatARelaySendsPassesTheGate(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	gate, fenced := gateThatFails()
	g.connectIntercepted(t, gate, "127.0.0.1")
	c, err := g.dial(t, HostIP, port)
	must(t, err)
	witness, err := l.Accept()
	must(t, err)
	defer witness.Close()
	must(t, witness.SetDeadline(time.Now().Add(time.Minute)))

	c.Write([]byte("early"))
	early := make([]byte, 5)
	if _, err := io.ReadFull(witness, early); err != nil || string(early) != "EARLY" {
		t.Fatalf("the outside got %q and %v", early, err)
	}
	fenced.Store(true)
	c.Write([]byte("late"))
	if got, err := io.ReadAll(witness); len(got) > 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the outside got %q and %v, not just a reset", got, err)
	}
}

func TestAnInterceptorOpensNoWayOut(t *testing.T) {
	l, port := outside(t)
	g := newGuest(t)
	g.connectIntercepted(t, alwaysOpen, "other.test")
	wantRefused(t, g, HostIP, port)
	wantNoVisitor(t, l)
	if addr, err := g.resolve(t, "keyed.test"); err == nil {
		t.Errorf("a name that is not allowed is at %s", addr)
	}
}

// The name is not looked up, so this test sends nothing beyond the machine.
func TestAnInterceptedNameIsKnownByItsAddress(t *testing.T) {
	g := newGuest(t)
	nw := g.connectIntercepted(t, alwaysOpen, "*")
	addr, err := g.resolve(t, "keyed.test")
	must(t, err)
	if name := nw.policy.Load().aliases.name(addr); name != "keyed.test" {
		t.Errorf("%s stands for %q", addr, name)
	}
}
