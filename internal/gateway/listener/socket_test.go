package listener

import (
	"errors"
	"syscall"
	"testing"
)

func TestAResetThatAWriteTookIsNoCleanEnd(t *testing.T) {
	t.Parallel()
	for _, charged := range []bool{false, true} {
		g := newRig(t)
		client, server := g.answering()
		if charged {
			server.SetWriteCharge(func() (func(), error) { return func() {}, nil })
		}
		g.check(errors.Join(client.SetLinger(0), client.Close()))
		for err := error(nil); err == nil; {
			_, err = server.Write([]byte("more"))
		}
		if _, err := server.Read(make([]byte, 10)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("with a charge for writes: %v, the read gave %v, want a reset", charged, err)
		}
	}
}
