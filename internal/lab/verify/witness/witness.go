// Package witness is the outside world that guests call. It records all that reaches it.
package witness

import (
	"context"
	"encoding/json"
	"net"
	"sync"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
)

// Serve records the reports that come to l, until ctx ends. It closes l.
func Serve(ctx context.Context, l net.Listener, rec *record.Recorder) {
	var conns sync.WaitGroup
	defer conns.Wait()
	context.AfterFunc(ctx, func() { l.Close() })
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		conns.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			for dec := json.NewDecoder(conn); ; {
				var report chain.Report
				if dec.Decode(&report) != nil {
					return // a sleep or a crash may cut a report short
				}
				rec.Report(report, checker.ViaWitness)
			}
		})
	}
}
