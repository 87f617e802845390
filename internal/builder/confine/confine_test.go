package confine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

var testLimits = Limits{Memory: 1 << 30, File: 1 << 20, Time: time.Hour, CPU: time.Hour}

func TestMain(m *testing.M) {
	Main(func(input []byte, log io.Writer, dial rootfs.Dialer) []byte {
		return fmt.Append(nil, misbehave(string(input), log, dial))
	})
	m.Run()
}

func misbehave(how string, log io.Writer, dial rootfs.Dialer) error {
	switch how {
	case "memory":
		_, err := unix.Mmap(-1, 0, 2*int(testLimits.Memory), unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
		return err
	case "file":
		f, err := os.CreateTemp("", "")
		if err != nil {
			return err
		}
		os.Remove(f.Name())
		_, err = f.Write(make([]byte, 2*testLimits.File))
		return err
	case "panic":
		panic("broken")
	case "spin":
		for {
			unix.Getppid()
		}
	case "hang":
		fmt.Fprint(log, "hanging")
		time.Sleep(time.Hour)
	}
	conn, err := dial(context.Background(), "tcp", how)
	if err != nil {
		return err
	}
	return fmt.Errorf("reached %v", conn.RemoteAddr())
}

func wantEnd(ctx context.Context, t *testing.T, p Process, how, want string) {
	t.Helper()
	p.Input = []byte(how)
	outcome, err := p.Run(ctx)
	if got := fmt.Sprint(string(outcome), err); !strings.Contains(got, want) {
		t.Errorf("%s ends in %q, want %q", how, got, want)
	}
}

func TestAProcessIsKeptToItsLimits(t *testing.T) {
	t.Parallel()
	p := Process{Limits: testLimits}
	wantEnd(t.Context(), t, p, "memory", "cannot allocate memory")
	wantEnd(t.Context(), t, p, "file", "file too large")
	wantEnd(t.Context(), t, p, "panic", "panic: broken")
	p.CPU = time.Second
	wantEnd(t.Context(), t, p, "spin", "killed")
	p.CPU, p.Time = time.Hour, time.Second
	p.Input = []byte("hang")
	if _, err := p.Run(t.Context()); err == nil {
		t.Error("a process has outlasted its time")
	}
}

// canceller ends a context at the first write.
type canceller context.CancelCauseFunc

func (c canceller) Write(p []byte) (int, error) {
	c(errors.New("revoked"))
	return len(p), nil
}

func TestAProcessEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancelCause(t.Context())
	wantEnd(ctx, t, Process{Limits: testLimits, Log: canceller(cancel)}, "hang", "revoked")
}

func TestAProcessConnectsWhereItsParentLetsIt(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	p := Process{Limits: testLimits, Dial: func(_ context.Context, network, address string) (net.Conn, error) {
		if address != "allowed" {
			return nil, errors.New("not on the list")
		}
		return net.Dial(network, l.Addr().String())
	}}
	wantEnd(t.Context(), t, p, "allowed", "reached "+l.Addr().String())
	wantEnd(t.Context(), t, p, l.Addr().String(), "not on the list")
}
