package gvisor

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

// echo returns a connection on which the guest sends back what it gets.
func (g *guest) echo() net.Conn {
	conn, err := g.dial()
	check(g.rig.t, err)
	_, err = io.WriteString(conn, "GET /echo HTTP/1.1\r\nHost: guest\r\n\r\n")
	check(g.rig.t, err)
	_, err = io.ReadFull(conn, make([]byte, 1))
	check(g.rig.t, err)
	return conn
}

func TestSavesLeaveAStreamUnharmed(t *testing.T) {
	g := newRig(t).boot().cycle()
	conn := g.echo()
	stop := make(chan bool)
	go func() {
		sent := make([]byte, 200_000)
		got := make([]byte, 200_000)
		for {
			rand.Read(sent)
			conn.Write(sent)
			if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("the stream broke or changed: %v", err)
				<-stop
				return
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	}()
	for range 20 {
		g.save()
	}
	stop <- true
}

// A frame that got in would change the stack while it is written, or be dropped.
func TestFramesWaitOutASave(t *testing.T) {
	g := newRig(t).boot()
	conn := g.echo()
	_, err := g.Save(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, err := g.network.Dial(ctx, 8080); err == nil {
			t.Error("the guest's stack answered during a save")
		}
		_, err := conn.Write([]byte("x"))
		return err
	})
	check(t, err)
	_, err = io.ReadFull(conn, make([]byte, 1))
	check(t, err)
}

func TestARestoreEndsOutsideConnections(t *testing.T) {
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer outside.Close()
	r := newRig(t)
	r.spec.AllowEgress = []string{outside.Addr().String()}
	g := r.boot()
	g.do("call", outside.Addr().(*net.TCPAddr).Port)
	g.echo()
	g = g.cycle()
	// Neither a download nor a client's stream must seem to have ended well.
	if end := g.do("call-end"); !strings.Contains(end, "connection reset") {
		t.Errorf("the guest's read of an outbound connection ended with %q", end)
	}
	if end := g.do("echo-end"); !strings.Contains(end, "connection reset") {
		t.Errorf("the guest's read of an inbound connection ended with %q", end)
	}
}

func TestBytesInFlightSurvive(t *testing.T) {
	g := newRig(t).boot()
	g.do("send")
	for range 3 {
		g.save()
		g.do("receive")
		g = g.cycle().cycle()
		g.do("receive")
	}
}

func TestOldConnectionsDoNotPileUp(t *testing.T) {
	g := newRig(t).boot()
	var sizes []int
	for range 8 {
		for range 20 {
			g.echo()
			g.do("ping")
		}
		g.do("churn", 20)
		saved := g.sleep()
		sizes = append(sizes, len(saved.kernel))
		g = g.rig.restore(saved)
	}
	if sizes[7] > sizes[2]*115/100 {
		t.Errorf("the kernel's state grows: %d bytes", sizes)
	}
}

// A cut can find a connection in any state, a process half forked, or a page half fetched.
func TestACutAtAnyMomentRestores(t *testing.T) {
	r := newRig(t)
	g := r.boot()
	g.do("heap", 32, 1)
	g.do("busy")
	for range *cycles {
		var load sync.WaitGroup
		for range 4 {
			load.Go(func() {
				for g.Err() == nil {
					g.try("ping")
				}
			})
		}
		g.do("ping")
		time.Sleep(mathrand.N(20 * time.Millisecond))
		g.save()
		saved := g.save()
		g.Close()
		load.Wait()
		g = r.restore(saved)
	}
	g.do("rest")
	g.do("verify", 1)
}

// A cut can find a network namespace half made or half destroyed. One that has ended leaves nothing in later checkpoints.
func TestNetworkNamespacesComeAndGo(t *testing.T) {
	g := newRig(t).boot()
	var sizes []int
	for range 4 {
		g.do("namespaces")
		for range max(1, *cycles/4) {
			time.Sleep(mathrand.N(20 * time.Millisecond))
			g.save()
			g = g.cycle()
		}
		made := g.number("namespaces-end")
		sizes = append(sizes, len(g.save().kernel))
		t.Logf("after %d namespaces, the kernel's state has %d bytes", made, sizes[len(sizes)-1])
	}
	// The guest's own threads and mappings vary by a few per cent. Each namespace that was kept would add more than that.
	if sizes[3] > sizes[1]*130/100 {
		t.Errorf("the kernel's state grows: %d bytes", sizes)
	}
}

func TestAConnectWithNoAnswerCarriesOnAfterARestore(t *testing.T) {
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer outside.Close()
	r := newRig(t)
	r.spec.AllowEgress = []string{outside.Addr().String()}
	g := r.boot()
	asked := make(chan struct{}, 1)
	g.network.OpenEgress(func(ctx context.Context) error {
		asked <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	})
	go g.try("call", outside.Addr().(*net.TCPAddr).Port)
	g.await(asked, "connecting")

	r.restore(g.sleep())
	outside.(*net.TCPListener).SetDeadline(time.Now().Add(patience))
	far, err := outside.Accept()
	check(t, err)
	far.Close()
}

func TestAPortIsKnownToListenWithNoConnection(t *testing.T) {
	g := newRig(t).boot()
	g.echo()
	for range 2 {
		g.save()
		for port, want := range map[int]bool{8080: true, 8089: false} {
			if got, err := g.Listening(port); err != nil || got != want {
				t.Errorf("port %d listens: %v, %v", port, got, err)
			}
		}
		g = g.cycle()
		g.echo()
	}
}
