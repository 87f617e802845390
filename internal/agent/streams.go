package agent

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Clients need not release their streams, so old ones are forgotten. Those that were sent whole go first, once their
// last bytes have had time to arrive. Others go only to keep the heap bounded. The figures are judgements.
//
// A stream whose client releases it when asked never goes while that client may come back, since a move can lose its end.
// To ask costs a request, so that is done only for a large stream, or when the small ones have used up fewBytes.
const (
	// deliveryGrace is how long the last bytes of a stream may take to reach its client.
	deliveryGrace = 30 * time.Second
	// fewStreams and fewBytes bound the streams that were sent whole longer ago than that.
	fewStreams = 64
	fewBytes   = 8 << 20
	// mostStreams and mostBytes bound all the streams that have no open response. Those that were sent whole get half.
	mostStreams = 4096
	mostBytes   = 64 << 20

	// maxSpared is how many bytes of streams may wait for their clients to come back before a new stream is refused.
	maxSpared = 256 << 20

	// streamCost is what a small stream counts for besides its messages. It keeps their number within half of mostStreams.
	streamCost = fewBytes / (mostStreams / 2)

	maxStreamName = 128
)

// streams finds streams by name.
type streams struct {
	generationFile string

	// mu is taken before any stream's mu.
	mu    sync.Mutex
	named []namedStream
	// actor is the id of the actor that the last call was for. It changes in a fork or a clone.
	actor string
	// pauses is the last HeaderPauses that a call had.
	pauses uint64

	// unreleased is the cost of the streams that keepUnreleased has accepted, and that still await their clients.
	// It needs no lock, and each sweep counts it afresh.
	unreleased atomic.Int64
}

type namedStream struct {
	name string
	// keepalive is the message that shows that the stream is alive. It is empty for a watcher that is polled.
	keepalive string
	*stream
}

// open makes a stream, which is not remembered if name is empty.
func (t *streams) open(name, keepalive string) (*stream, error) {
	s := &stream{
		table:      t,
		named:      name != "",
		done:       make(chan struct{}),
		changed:    make(chan struct{}),
		lastReadAt: time.Now(),
	}
	if name == "" {
		return s, nil
	}
	if len(name) > maxStreamName {
		return nil, protocol.Errorf(protocol.InvalidArgument, "a stream's name may have %d bytes", maxStreamName)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.indexLocked(name) >= 0 {
		return nil, protocol.Errorf(protocol.AlreadyExists, "there is a stream %q: resume it, or pick another name", name)
	}
	if kept := t.sweepLocked(time.Now()); kept > maxSpared {
		return nil, protocol.Errorf(protocol.ResourceExhausted, "%d MiB of output wait for their clients: try again later", kept>>20)
	}
	t.named = append(t.named, namedStream{name, keepalive, s})
	return s, nil
}

func (t *streams) indexLocked(name string) int {
	return slices.IndexFunc(t.named, func(s namedStream) bool { return s.name == name })
}

func (t *streams) find(name string) (namedStream, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.indexLocked(name); i >= 0 {
		return t.named[i], nil
	}
	return namedStream{}, protocol.Errorf(protocol.NotFound, "there is no stream or watcher %.128q", name)
}

// forget drops a stream. after is as for stream.remainder.
func (t *streams) forget(name string, after uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.indexLocked(name); i >= 0 {
		t.named[i].discard(after)
		t.named = slices.Delete(t.named, i, i+1)
	}
}

// noteActor notices that the agent is now in a fork or a clone, and forgets the streams that it has from its source.
// Their clients stayed there, so they would only block their processes. A watcher that is polled blocks none, and is
// kept.
func (t *streams) noteActor(actor string) (isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if actor == t.actor || actor == "" {
		return false
	}
	t.actor = actor
	t.named = slices.DeleteFunc(t.named, func(s namedStream) bool {
		polled := s.keepalive == ""
		if !polled {
			s.discard(0)
		}
		return !polled
	})
	return true
}

// notePauses notices that the E2B sandbox has been paused, which has ended the handles that were open then.
// Nobody will release their streams, so those wait for their clients no longer than any other stream does.
func (t *streams) notePauses(header string) {
	pauses, err := strconv.ParseUint(header, 10, 64)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil || pauses == t.pauses {
		return
	}
	t.pauses = pauses
	for _, s := range t.named {
		s.mu.Lock()
		own, err := strconv.ParseUint(s.pauses, 10, 64)
		lost := err == nil && own < pauses
		s.releases = s.releases && !lost
		s.mu.Unlock()
		if lost && s.tied {
			s.finish(errNobodyFollows)
		}
	}
}

// keepUnreleased reports whether there is room to keep a stream that has ended, without asking its client to release it.
func (t *streams) keepUnreleased(size int) bool {
	cost := int64(size + streamCost)
	if size > protocol.KeptAbove || t.unreleased.Load()+cost > fewBytes {
		return false
	}
	t.unreleased.Add(cost)
	return true
}

// sweepLocked forgets old streams, as the constants above describe. It returns the bytes of those with no response that it keeps.
func (t *streams) sweepLocked(now time.Time) (kept int) {
	unreleased := 0
	for _, s := range t.named {
		s.mu.Lock()
		if s.sentWhole && s.awaitsClientLocked(now) {
			unreleased += s.size + streamCost
		}
		s.mu.Unlock()
	}
	t.unreleased.Store(int64(unreleased))

	t.trimLocked(now, fewStreams, fewBytes, func(s *stream) bool { return s.sentWhole && now.Sub(s.lastReadAt) > deliveryGrace })
	t.trimLocked(now, mostStreams/2, mostBytes/2, func(s *stream) bool { return s.sentWhole })
	return t.trimLocked(now, mostStreams, mostBytes, func(*stream) bool { return true })
}

// trimLocked looks at the streams that picked chooses, and that have no open response. It keeps the newest, up to count
// and bytes, and forgets the rest. It returns the bytes that it keeps.
//
// A move ends all responses at once, though their clients are still there. So a stream with more to send is spared for fullTimeout,
// and one that awaits its client for as long as it does.
func (t *streams) trimLocked(now time.Time, count, bytes int, picked func(*stream) bool) (kept int) {
	for i, s := range slices.Backward(t.named) {
		s.mu.Lock()
		counts := s.reader == nil && picked(s.stream)
		size := s.size
		spared := !s.sentWhole && now.Sub(s.lastReadAt) < fullTimeout || s.awaitsClientLocked(now)
		s.mu.Unlock()
		if !counts {
			continue
		}
		count--
		bytes -= size
		if (count < 0 || bytes < 0) && !spared {
			s.discard(0)
			t.named[i].stream = nil
		} else {
			kept += size
		}
	}
	t.named = slices.DeleteFunc(t.named, func(s namedStream) bool { return s.stream == nil })
	return kept
}

// answer opens the stream that c asks for, has feed start to fill it, and serves it. An error of
// feed's is the stream's end, so that a client that missed it gets it when it resumes.
func (t *streams) answer(c *call, keepalive string, feed func(*stream) error) error {
	s, err := t.open(c.r.Header.Get(protocol.HeaderStream), keepalive)
	if err != nil {
		return err
	}
	if err := feed(s); err != nil {
		s.finish(err)
	}
	return s.serve(c, 0, keepalive)
}

func (a *Agent) resume(c *call, req protocol.Resume) error {
	s, err := a.streams.find(req.Stream)
	if err != nil {
		return err
	}
	return s.serve(c, req.After, s.keepalive)
}

func (a *Agent) keep(_ *call, req protocol.Resume) (any, error) {
	s, err := a.streams.find(req.Stream)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastReadAt = time.Now()
	return emptyAnswer, nil
}

func (a *Agent) release(_ *call, req protocol.Resume) (any, error) {
	a.streams.forget(req.Stream, req.After)
	if req.Kill {
		a.abandon(req.Stream)
	}
	a.downloads.forget(req.Stream)
	if uploadName.MatchString(req.Stream) {
		a.uploads.discard(req.Stream)
	}
	return emptyAnswer, nil
}
