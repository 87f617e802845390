package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// feed pushes count numbered messages of about size bytes, and then ends the stream. It counts those that it is done with.
func feed(s *stream, count, size int) *atomic.Int64 {
	pushed := new(atomic.Int64)
	go func() {
		for i := 1; i <= count; i++ {
			s.push(encode(protocol.Message{Filesystem: &protocol.Change{Name: fmt.Sprint(i), Type: strings.Repeat("x", size)}}))
			pushed.Add(1)
		}
		s.finish(nil)
	}()
	return pushed
}

// reading is a response whose client takes all that it is sent.
type reading struct {
	*httptest.ResponseRecorder
	hangUp func()
}

func read(s *stream, after uint64) reading {
	ctx, cancel := context.WithCancel(context.Background())
	r := reading{httptest.NewRecorder(), func() { cancel(); synctest.Wait() }}
	serve := streaming(func(c *call, _ struct{}) error { return s.serve(c, after, "") })
	req := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(protocol.AppendFrame(nil, 0, []byte("{}"))))
	req.Header.Set("Content-Type", protocol.StreamType)
	go serve(r, req)
	synctest.Wait()
	return r
}

// frames returns those that are whole. last is nil if it is not among them.
func frames(t *testing.T, body []byte) (messages []protocol.Message, last *protocol.Last) {
	for r := bytes.NewReader(body); ; {
		flags, message, err := protocol.ReadFrame(r, window)
		if err != nil {
			return messages, last
		} else if flags == protocol.FlagLast {
			err = json.Unmarshal(message, &last)
		} else {
			messages = append(messages, protocol.Message{})
			err = json.Unmarshal(message, &messages[len(messages)-1])
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func open(t *testing.T, table *streams, name string) *stream {
	s, err := table.open(name, "")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAStreamMayBeCutAtAnyByte(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			const count = 1000
			random := rand.New(rand.NewPCG(seed, 0))
			s := open(t, new(streams), "s")
			feed(s, count, 5000)
			var after uint64
			for {
				r := read(s, after)
				r.hangUp()
				if s.size > capacity+6000 {
					t.Fatalf("it holds %d bytes", s.size)
				}
				body := r.Body.Bytes()
				messages, last := frames(t, body[:min(len(body), random.IntN(len(body)*3/2))])
				for _, m := range messages {
					after++
					if m.Seq != after || m.Filesystem.Name != fmt.Sprint(after) {
						t.Fatalf("seed %d: got message %s as %d, want %d", seed, m.Filesystem.Name, m.Seq, after)
					}
				}
				if last != nil && !last.More {
					if after != count || last.Error != nil {
						t.Fatalf("seed %d: it ended after %d, with %v", seed, after, last.Error)
					}
					return
				}
			}
		})
	}
}

func TestAFullStreamWaitsForAReaderButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 100
		s := open(t, new(streams), "s")
		pushed := feed(s, count, 100<<10)
		waitsForClient := func(when string, want bool) {
			t.Helper()
			synctest.Wait()
			if got := pushed.Load() < count; got != want {
				t.Fatalf("%s, that the process waits is %v", when, got)
			}
		}
		for range 3 {
			r := read(s, 0)
			time.Sleep(24 * time.Hour)
			waitsForClient("with a response open", true)
			r.hangUp()
			time.Sleep(fullTimeout - 2*time.Second)
			waitsForClient("soon after a cut", true)
		}
		time.Sleep(3 * time.Second)
		waitsForClient("long after a cut", false)

		// What was kept still arrives, and then the loss is owned up to.
		var after uint64
		last := &protocol.Last{More: true}
		for last.More {
			var messages []protocol.Message
			r := read(s, after)
			r.hangUp()
			messages, last = frames(t, r.Body.Bytes())
			after += uint64(len(messages))
		}
		if after != capacity/(100<<10)+1 || last.Error == nil || last.Error.Code != protocol.DataLoss {
			t.Errorf("it ended after %d, with %v", after, last.Error)
		}
		for _, wrong := range []uint64{0, count} {
			if _, last := frames(t, read(s, wrong).Body.Bytes()); last.Error == nil || last.Error.Code != protocol.DataLoss {
				t.Errorf("resuming after %d gave %v", wrong, last.Error)
			}
		}
	})
}

func TestAStreamWithNoNameIsOneResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, new(streams), "")
		feed(s, 100, 100<<10)
		if messages, last := frames(t, read(s, 0).Body.Bytes()); len(messages) != 100 || *last != (protocol.Last{}) || messages[0].Seq != 0 {
			t.Errorf("got %d messages, and then %v", len(messages), last)
		}
		s = open(t, new(streams), "")
		read(s, 0).hangUp()
		if s.push([]byte("{}")) {
			t.Error("it went on after its client had gone")
		}
	})
}

func TestOldStreamsAreForgottenAndUnreadOnesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		run := func(prefix string, count, size int, sent bool) {
			for i := range count {
				s := open(t, table, fmt.Sprint(prefix, i))
				feed(s, 1, size)
				synctest.Wait()
				if sent {
					read(s, 0)
				}
			}
		}
		known := func(name string, want bool) {
			t.Helper()
			if _, err := table.find(name); (err == nil) != want {
				t.Errorf("looking for %s gave %v", name, err)
			}
		}
		attached := read(open(t, table, "open"), 0)
		defer attached.hangUp()
		run("unread", 1, 1, false)
		run("small", 2*fewStreams, 1, true)
		known("small0", true) // Its end may still be on its way to the client.
		time.Sleep(2 * deliveryGrace)
		run("large", 80, window/2, true)
		known("small0", false)
		known("large0", false)
		known("large79", true)
		known("unread0", true)
		run("abandoned", 70, window, false)
		known("unread0", false)
		known("open", true)
	})
}
