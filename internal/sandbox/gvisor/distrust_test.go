package gvisor

import (
	"bytes"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// FuzzReply answers a call with any bytes, and any number of files.
func FuzzReply(f *testing.F) {
	f.Add([]byte(`{"Success":true,"Result":{"Filter":{"Key":"k"},"Types":7}}`), uint8(2), true)
	f.Add([]byte(`{"Success":true,"Result":true}`), uint8(200), false)
	f.Add([]byte(`{"Err":"`+strings.Repeat("x", 5000)+`"}`), uint8(3), true)
	f.Add([]byte(strings.Repeat("[", 20000)), uint8(1), true)
	f.Fuzz(func(t *testing.T, reply []byte, files uint8, wantsFiles bool) {
		ours, theirs, err := socketPair(unix.SOCK_STREAM)
		check(t, err)
		conn, err := net.FileConn(ours)
		check(t, err)
		ours.Close()
		// Once every copy of the pipe's one end is closed, the other gives end of file.
		leaks, passed, err := os.Pipe()
		check(t, err)
		defer leaks.Close()
		go func() {
			defer closeAll(theirs, passed)
			theirs.Read(make([]byte, 100))
			fds := make([]int, files)
			for i := range fds {
				fds[i] = int(passed.Fd())
			}
			unix.Sendmsg(int(theirs.Fd()), reply, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL)
		}()

		s := &sentry{control: conn.(*net.UnixConn)}
		want := 0
		var result any
		if wantsFiles {
			want, result = 2, new(prepared)
		}
		got, err := s.call("Prepare", nil, result, nil, want)
		if err == nil && len(got) != want || err != nil && len(err.Error()) > 10<<10 {
			t.Errorf("got %d files, and %.100v", len(got), err)
		}
		closeAll(got...)
		s.close()
		leaks.SetDeadline(time.Now().Add(patience))
		if _, err := leaks.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the node has kept a file that the sentry passed")
		}
	})
}

// FuzzKernelState has the sentry leave any bytes as its state, in a file of any length.
func FuzzKernelState(f *testing.F) {
	f.Add([]byte("TSB1\x02\x00\x00\x00abcd"), int64(0))
	f.Add([]byte("TSB1\xff\xff\xff\xff"), int64(3))
	f.Add([]byte("state"), int64(200*mib))
	f.Fuzz(func(t *testing.T, data []byte, length int64) {
		if _, _, err := splitState(data); err != nil && !errors.Is(err, actor.ErrDamaged) {
			t.Fatal(err)
		}
		file, err := memFile("kernel", data)
		check(t, err)
		defer file.Close()
		if length > int64(len(data)) {
			file.Truncate(length)
		}
		state, err := joinState([]byte("map"), file, 256*mib)
		if err != nil && length > int64(len(data)) {
			return
		}
		check(t, err)
		if len(state) > len(data)+2*mib+100 { // a page may be huge
			t.Fatalf("%d bytes cost the node %d", len(data), len(state))
		}
		if pageMap, kernel, err := splitState(state); err != nil || string(pageMap) != "map" || !bytes.HasPrefix(kernel, data) {
			t.Fatalf("got the map %q, and %v", pageMap, err)
		}
	})
}

func TestASentryThatStopsAnsweringIsKilled(t *testing.T) {
	r := newRig(t)
	for name, call := range map[string]func(*guest){
		"Freeze":  func(g *guest) { g.Freeze() },
		"Save":    func(g *guest) { g.Save(nil) },
		"Dropped": func(g *guest) { g.Dropped(1) },
	} {
		g := r.boot()
		g.tick = time.Millisecond
		g.stopSentry()
		go call(g)
		t.Log(name)
		g.wantEnd(errSilent)
		g.Close()
	}
}

func (g *guest) stopSentry() {
	check(g.rig.t, unix.Kill(g.sentry.pid, unix.SIGSTOP))
	var stopped unix.Siginfo
	for unix.Waitid(unix.P_PID, g.sentry.pid, &stopped, unix.WSTOPPED, nil) == unix.EINTR {
	}
}

func TestASentryThatWaitsForItsDiskIsSpared(t *testing.T) {
	g := newRig(t).boot()
	var asked atomic.Int64
	g.tick, g.diskStalled = time.Millisecond, func() bool { asked.Add(1); return true }
	g.stopSentry()
	frozen := make(chan error)
	go func() { frozen <- g.Freeze() }()
	eventually(t, "its time has passed twice", func() bool { return asked.Load() > 2*silentTicks || g.Err() != nil })
	unix.Kill(g.sentry.pid, unix.SIGCONT)
	check(t, <-frozen)
}

// The pages that the pager makes for a guest are not in its cgroup.
func TestASentryThatOnlySaysItIsFrozenCannotFillTheNode(t *testing.T) {
	r := newRig(t)
	r.spec.Memory = 64 * mib
	g := r.boot()
	g.do("heap", 600, 64) // nearly all holes
	saved := g.sleep()
	saved.memory.used = nil // only holes among absent pages are filled by the pager
	g = r.restore(saved)
	check(t, g.Freeze())
	_, err := g.sentry.call("Thaw", nil, nil, nil, 0) // behind the node's back
	check(t, err)
	if _, err := g.try("verify", 1); err == nil || g.Stats().Zeroed > 300*mib {
		t.Fatalf("for a guest of 64 MiB the node made %d, and it ended with %v", g.Stats().Zeroed/mib, err)
	}
}
