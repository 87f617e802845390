package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestDialCarriesBytesBothWays(t *testing.T) {
	g := newGuest(t)
	go echo(g.listen(t, 80))
	nw := g.connect(t)
	var wg sync.WaitGroup
	for range 8 {
		c, err := nw.Dial(patient(t), 80)
		must(t, err)
		sent := make([]byte, 4<<20)
		rand.Read(sent)
		wg.Go(func() {
			c.Write(sent)
			c.(*conn).CloseWrite()
		})
		wg.Go(func() {
			if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, sent) {
				t.Errorf("got %d bytes back of %d, and %v", len(got), len(sent), err)
			}
		})
	}
	wg.Wait()
}

func TestDialOfAClosedPortIsRefused(t *testing.T) {
	if _, err := newGuest(t).connect(t).Dial(patient(t), 80); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("got %v", err)
	}
}

func TestDialFromAPortThatTheGuestRemembers(t *testing.T) {
	g := newGuest(t)
	go echo(g.listen(t, 80))
	old := g.connect(t)
	old.lastPort.Store(7)
	remembered, err := old.Dial(patient(t), 80)
	must(t, err)
	roundTrip(t, remembered)
	old.link.stop() // the guest hears no reset, as after a crash
	<-old.ctx.Done()

	nw := g.connect(t)
	nw.lastPort.Store(old.lastPort.Load() - 1)
	c, err := nw.Dial(patient(t), 80)
	must(t, err)
	roundTrip(t, c)
}

func TestAnIgnoredSYNGivesWayToAnotherPort(t *testing.T) {
	link, fd := socketPair(t)
	defer link.Close()
	defer unix.Close(fd)
	go (&guest{link: link}).connect(t).Dial(patient(t), 80)
	nextSource := func() uint16 {
		frame := make([]byte, MTU)
		_, err := unix.Read(fd, frame)
		must(t, err)
		return header.TCP(header.IPv4(frame[header.EthernetMinimumSize:]).Payload()).SourcePort()
	}
	if first, second := nextSource(), nextSource(); first == second {
		t.Errorf("both SYNs came from port %d", first)
	}
}

func TestAnEndThatIsNotTheGuestsIsNoEOF(t *testing.T) {
	for name, end := range map[string]func(*Network, net.Conn){
		"network closes": func(nw *Network, c net.Conn) { nw.Close(); c.Write([]byte("takes the error")) },
		"we close":       func(_ *Network, c net.Conn) { c.Close() },
		"link breaks": func(nw *Network, _ net.Conn) {
			nw.link.raw.Control(func(fd uintptr) { unix.Shutdown(int(fd), unix.SHUT_RD) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGuest(t)
			go echo(g.listen(t, 80))
			nw := g.connect(t)
			c, err := nw.Dial(patient(t), 80)
			must(t, err)
			end(nw, c)
			for range 2 {
				if _, err := c.Read(make([]byte, 1)); err == nil || err == io.EOF {
					t.Fatalf("read gave %v", err)
				}
			}
		})
	}
}

func TestCloseLeavesNothing(t *testing.T) {
	g := newGuest(t)
	l := g.listen(t, 80)
	out, port := outside(t)
	countFiles := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		must(t, err)
		return len(entries)
	}
	files := countFiles()
	goroutines := goleak.IgnoreCurrent()

	for range 50 {
		nw := g.connect(t, "localhost")
		nw.OpenEgress(alwaysOpen)
		_, err := nw.Dial(patient(t), 80)
		must(t, err)
		_, err = l.Accept()
		must(t, err)
		_, err = g.dial(t, HostIP, port)
		must(t, err)
		c, err := out.Accept()
		must(t, err)
		nw.Close()
		c.Close()
		if _, err := nw.Dial(patient(t), 80); !errors.Is(err, net.ErrClosed) {
			t.Fatalf("a dial after Close gave %v", err)
		}
	}
	goleak.VerifyNone(t, goroutines)
	if now := countFiles(); now > files {
		t.Errorf("%d open files, after %d", now, files)
	}
}

func TestDialOfAFrozenGuestEndsWithItsContext(t *testing.T) {
	link, fd := socketPair(t)
	defer link.Close()
	defer unix.Close(fd)
	nw := (&guest{link: link}).connect(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := nw.Dial(ctx, 80); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
}

func TestIdleWiresAreCheap(t *testing.T) {
	const wires = 200
	usage := func() (bytes uint64, goroutines int) {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m.HeapAlloc + m.StackInuse, runtime.NumGoroutine()
	}
	bytes, goroutines := usage()
	for range wires {
		link, fd := socketPair(t)
		t.Cleanup(func() { link.Close(); unix.Close(fd) })
		(&guest{link: link}).connect(t)
	}
	bytesNow, goroutinesNow := usage()
	each := int64(bytesNow-bytes) / wires
	goroutinesEach := (goroutinesNow - goroutines) / wires
	t.Logf("each network holds %d bytes and %d goroutines", each, goroutinesEach)
	budget := int64(64)
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		budget = 96 // the race detector adds nearly half
	}
	if each > budget<<10 || goroutinesEach > 3 {
		t.Errorf("over the budget of %d KiB and 3 goroutines", budget)
	}
}
