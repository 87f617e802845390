// Package witness is the outside world that guests call. It records all that reaches it.
package witness

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/chain"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// thinkTime is how long the witness takes to answer a call.
const thinkTime = 1500 * time.Millisecond

// Serve records the reports and the calls that come to l, until ctx ends. It closes l.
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
			r := bufio.NewReader(conn)
			// Reports are lines of JSON, and a call is an HTTP request.
			if first, _ := r.Peek(1); string(first) == "{" {
				readReports(r, rec)
			} else {
				answerCall(ctx, r, conn, rec)
			}
		})
	}
}

func readReports(r io.Reader, rec *record.Recorder) {
	for dec := json.NewDecoder(r); ; {
		var report chain.Report
		if dec.Decode(&report) != nil {
			return // a sleep or a crash may cut a report short
		}
		rec.Report(report, checker.ViaWitness)
	}
}

// answerCall answers only after the request that began the calls has ended. So it is the call alone that holds the actor.
func answerCall(ctx context.Context, r *bufio.Reader, w io.Writer, rec *record.Recorder) {
	var call chain.Call
	req, err := http.ReadRequest(r)
	if err != nil || json.NewDecoder(req.Body).Decode(&call) != nil {
		return
	}
	seen := checker.OutboundCall{Actor: call.Actor, Op: call.Op, N: call.N, Seen: rec.Now()}
	rec.Report(call.Report, checker.ViaWitness)
	turn := rec.Turn(call.Key)
	select {
	case <-turn.Begun.Done():
	case <-ctx.Done():
	}
	_ = wait.Sleep(ctx, thinkTime) // The call is recorded even if the run has ended.
	seen.Answered = rec.Now()
	rec.Add(checker.Event{Call: &seen})
	io.WriteString(w, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok") // If the guest misses this, it calls again.
	if call.Last {
		turn.Finish()
	}
}
