package chain

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// compute keeps a processor busy for d, and returns the stretches in which it ran with no gap.
func (g *Guest) compute(d time.Duration) (ran []checker.Span) {
	// A guest that loses its worker is off it for far longer than gap. The checker has no use for a stretch below shortest.
	const gap, shortest = 5 * time.Millisecond, 40 * time.Millisecond
	began := g.now()
	current := checker.Span{Start: began, End: began}
	for current.End < began+d {
		now := g.now()
		if now-current.End > gap {
			if current.End-current.Start > shortest {
				ran = append(ran, current)
			}
			current.Start = now
		}
		current.End = now
	}
	if current.End-current.Start > shortest {
		ran = append(ran, current)
	}
	return ran
}

// startCalls makes some calls to the witness, one after another, as an agent does to its model. It asks for no hold.
// It returns once the first has been sent, since until then the guest would be idle.
func (g *Guest) startCalls(op int, key string, calls int) {
	sent := make(chan struct{})
	noteSent := sync.OnceFunc(func() { close(sent) })
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { noteSent() },
	})
	go func() {
		for n := range calls {
			for g.callOnce(ctx, op, Call{Key: key, N: n, Last: n == calls-1}) != nil {
				time.Sleep(tickEvery)
			}
		}
	}()
	<-sent
}

// callOnce adds a tick to the chain, and sends it to the witness on a new connection. It returns nil if the answer came.
func (g *Guest) callOnce(ctx context.Context, op int, call Call) error {
	g.mu.Lock()
	call.Report = g.addLocked(checker.Link{Op: op, Tick: true}, nil)
	g.mu.Unlock()
	call.Op = op
	body, err := json.Marshal(call)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.witness, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Close = true
	resp, err := http.DefaultTransport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}
