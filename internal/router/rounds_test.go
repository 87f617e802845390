package router

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// pacedStream is a stream on a node whose rounds begin only when the test says so.
type pacedStream struct {
	node.Registry
	*rig
	id actor.ID

	write        chan string            // write has the guest send some bytes. Closing it ends the stream.
	rounds       chan chan struct{}     // rounds gets each round that the stream waits for. Closing that begins it.
	afterConfirm atomic.Pointer[func()] // afterConfirm runs once, while the answer to the next confirm is on its way.
	got          chan string            // got has each chunk that reaches the client.
	ended        chan error
}

func (s *pacedStream) NextRound() <-chan struct{} {
	round := make(chan struct{})
	s.rounds <- round
	return round
}

func (s *pacedStream) Confirm(ctx context.Context, rec actor.Record) error {
	err := s.Registry.Confirm(ctx, rec)
	if after := s.afterConfirm.Swap(nil); after != nil {
		(*after)()
	}
	return err
}

// newPacedStream returns once the stream's first bytes have reached the client, which they must do with no round.
func newPacedStream(t *testing.T) *pacedStream {
	s := &pacedStream{
		write:  make(chan string),
		rounds: make(chan chan struct{}, 100),
		got:    make(chan string, 100),
		ended:  make(chan error, 1),
	}
	s.rig = newRig(t, 1, 1, func(cfg *node.Config) {
		s.Registry = cfg.Registry
		cfg.Registry = s
	})
	s.id = s.create("a")
	s.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		for text := range s.write {
			io.WriteString(w, text)
			http.NewResponseController(w).Flush()
		}
	}
	req := call(s.id, "1", "/")
	req.Arrived = time.Now()
	go func() {
		defer close(s.got)
		s.ended <- s.routers[0].Do(t.Context(), req, func(e peer.Event) error {
			if len(e.Body) > 0 {
				s.got <- string(e.Body)
			}
			return nil
		})
	}()
	s.write <- "first"
	<-s.got
	return s
}

// finish ends the stream, and returns the rest of what the client gets.
func (s *pacedStream) finish() (rest string, err error) {
	close(s.write)
	for chunk := range s.got {
		rest += chunk
	}
	return rest, <-s.ended
}

func TestAStreamsLaterChunksWaitForARound(t *testing.T) {
	s := newPacedStream(t)
	s.write <- "second"
	round := <-s.rounds
	if len(s.got) > 0 {
		t.Errorf("%q got out before its round", <-s.got)
	}
	close(round)
	<-s.got

	// No more rounds begin, but neither a full buffer nor the end waits for one.
	large := strings.Repeat("x", 3<<20)
	s.write <- large
	rest := <-s.got
	last, err := s.finish()
	if rest+last != large || err != nil {
		t.Errorf("got %d bytes of %d, and %v", len(rest+last), len(large), err)
	}
}

func TestAFenceDuringTheWaitForARoundIsSeen(t *testing.T) {
	s := newPacedStream(t)
	s.write <- "early"
	round := <-s.rounds
	s.check(s.fence(s.id))
	s.write <- "late"
	time.Sleep(50 * time.Millisecond) // A node that is right passes however long the bytes take to reach it.
	close(round)
	chunk := <-s.got
	if rest, err := s.finish(); chunk+rest != "" || actor.CodeOf(err) != actor.Interrupted {
		t.Errorf("got %q and %v", chunk+rest, err)
	}
}

func TestAChunkThatIsMadeDuringAConfirmWaitsForTheNext(t *testing.T) {
	s := newPacedStream(t)
	s.afterConfirm.Store(new(func() {
		if err := s.fence(s.id); err != nil {
			t.Error(err)
		}
		s.write <- "late"
		time.Sleep(50 * time.Millisecond) // A node that is right passes however long the bytes take to reach it.
	}))
	s.write <- "early"
	close(<-s.rounds)
	chunk := <-s.got
	if rest, err := s.finish(); chunk+rest != "early" || actor.CodeOf(err) != actor.Interrupted {
		t.Errorf("got %q and %v", chunk+rest, err)
	}
}
