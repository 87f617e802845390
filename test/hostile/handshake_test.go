package hostile

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// unfinishedHello is most of a TLS ClientHello of 65,000 bytes.
var unfinishedHello = func() []byte {
	var records []byte
	for range 4 {
		records = append(records, 22, 3, 1, 16000>>8, 16000&0xff)
		records = append(records, make([]byte, 16000)...)
	}
	copy(records[5:], []byte{1, 0, 65000 >> 8, 65000 & 0xff})
	return records
}()

// A stranger begins handshakes on the port that nodes use among themselves, and finishes none.
func TestHandshakesOnTheInternalPortCannotFillTheNode(t *testing.T) {
	if knownbug.Open(t, "SEC-6") {
		return
	}
	w := newWorld(t)
	addr := w.Info().Role(localcluster.RoleNode)[0].Addr
	w.wantBoundedMemory(func(ctx context.Context) {
		open := 0
		for ; open < 19_000 && ctx.Err() == nil; open++ {
			conn, err := net.DialTimeout("tcp", addr, 10*time.Second)
			if err != nil {
				break
			}
			defer conn.Close()
			conn.Write(unfinishedHello)
		}
		time.Sleep(time.Second)
		t.Logf("%d connections were made", open)
	})
}
