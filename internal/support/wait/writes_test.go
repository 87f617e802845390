package wait

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
)

func connect(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	if far, err = l.AcceptTCP(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	return near, far
}

func TestAReaderTellsAResetFromACleanEnd(t *testing.T) {
	tests := []struct {
		name           string
		closes, resets bool
		want           error
	}{
		{name: "a reset that a write has taken", resets: true, want: syscall.ECONNRESET},
		{name: "a half close during a write that never ends", closes: true, want: io.EOF},
		{name: "a reset after a clean end", closes: true, resets: true, want: io.EOF},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			near, far := connect(t)
			var w Writes
			began, failed := make(chan struct{}), make(chan struct{})
			go w.Do(func() (err error) {
				close(began)
				defer close(failed)
				for err == nil {
					_, err = near.Write(make([]byte, 1<<20))
				}
				return err
			})
			<-began
			if test.closes {
				far.CloseWrite()
				io.Copy(io.Discard, near) // The end has arrived before the reset is sent.
			}
			if test.resets {
				far.SetLinger(0)
				far.Close()
				<-failed
			}
			_, err := near.Read(make([]byte, 1))
			if err = w.ReadError(near, err); !errors.Is(err, test.want) {
				t.Errorf("the read gave %v, want %v", err, test.want)
			}
		})
	}
}
