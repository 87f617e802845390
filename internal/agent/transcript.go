package agent

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// A process's output goes to its streams. What no client may have had goes to its backlog, which is on the disk: that is all
// that it prints while it has no stream, and the rest of a stream that is given up. A later client gets that first.
//
// Each piece of output has its offset in all that the process has printed. So pieces may reach the backlog in any order, or twice.

// chunk is a piece of a process's output.
type chunk struct {
	bytes   []byte
	channel protocol.Channel
	// end is how many bytes the process had printed with this piece, on all channels.
	end int64
}

// transcript is the output of one process, and of the jobs that it leaves behind. It may outlive the process.
type transcript struct {
	protocol.Selector
	table *transcripts

	// mu is taken after transcripts.mu and streams.mu, and before any stream's mu.
	mu sync.Mutex
	// followers has each stream until settle is called for it. The slice is replaced and never written.
	followers []follower
	// printed counts the bytes so far. received is how far the best of the settled streams got.
	printed, received int64
	backlog           backlog
	// end is nil while the process runs.
	end *protocol.End
	// closed is set once the process has ended, and nobody can add to its output.
	closed bool
	// wanted is set if somebody may ask for the transcript: its process has left jobs, or has ended unseen.
	wanted bool
}

type follower struct {
	*stream
	// followsJobs is set if the stream ends when the output is closed, and not when the process ends.
	followsJobs bool
	// onlyLooks is set for a stream of read. What only such streams get is kept too.
	onlyLooks bool
}

// add takes output, and does not keep the slice. The caller must then wait for room in the streams that it returns.
func (t *transcript) add(channel protocol.Channel, output []byte) (fed []*stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.printed += int64(len(output))
	piece := chunk{output, channel, t.printed}
	isTaken := false
	for _, f := range t.followers {
		if f.finished() {
			continue
		}
		if fed == nil {
			piece.bytes = bytes.Clone(output)
		}
		if f.addOutput(piece) {
			fed = append(fed, f.stream)
			isTaken = isTaken || !f.onlyLooks
		}
	}
	if !isTaken {
		t.backlog.add(piece)
	}
	return fed
}

// noteEnd ends the streams that follow the process itself.
func (t *transcript) noteEnd(end *protocol.End) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.end = end
	t.wanted = end.OutputOpen || len(t.followers) == 0
	for _, f := range t.followers {
		if !f.followsJobs {
			t.finishLocked(f.stream)
		}
	}
}

// noteClosed ends the streams that are left. It follows noteEnd.
func (t *transcript) noteClosed() {
	defer t.table.review()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for _, f := range t.followers {
		t.finishLocked(f.stream)
	}
}

// finishLocked ends a stream, after the process's end if that has come.
func (t *transcript) finishLocked(s *stream) {
	if t.end != nil {
		end := *t.end
		end.OutputOpen = end.OutputOpen && !t.closed
		s.add(protocol.Message{Event: protocol.Event{End: &end}})
	}
	s.finish(nil)
}

// settle takes a stream off the transcript, and keeps what its client may lack. after is as for stream.remainder.
func (t *transcript) settle(s *stream, after uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.followers, func(f follower) bool { return f.stream == s })
	if i < 0 {
		return
	}
	onlyLooks := t.followers[i].onlyLooks
	t.followers = slices.Delete(slices.Clone(t.followers), i, i+1)
	rest := s.remainder(after)
	t.received = max(t.received, rest.received)
	t.wanted = t.wanted || t.end != nil && !rest.sawEnd
	if !onlyLooks {
		t.backlog.add(rest.chunks...)
	}
}

// connect gives a stream the output that no client has been sent, and then all that follows.
// It refuses if nothing is left of a process that has ended.
func (t *transcript) connect(s *stream) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	from := t.received
	var held []chunk
	for _, f := range t.followers {
		rest := f.remainder(0)
		from = max(from, rest.received)
		held = append(held, rest.chunks...)
	}
	if from == t.printed && t.end != nil && (t.closed || !t.end.OutputOpen) {
		return errEnded(t.Selector)
	}
	var unsent []chunk
	if from < t.printed {
		unsent = inOrder(append(t.backlog.read(), held...), from)
	}
	t.attachLocked(follower{stream: s, followsJobs: t.end != nil}, unsent, t.printed-from-lengthOf(unsent))
	return nil
}

// read gives a stream all that is kept, whether or not a client has had it since. With follow it goes on until the output is closed.
func (t *transcript) read(s *stream, follow bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := t.backlog.read()
	for _, f := range t.followers {
		// A stream that was sent to its end may have gone to a client that had just died. All but its first message is offered.
		if t.closed && !t.end.OutputOpen {
			kept = append(kept, f.remainder(1).chunks...)
		} else if rest := f.remainder(0); rest.cut {
			kept = append(kept, rest.chunks...)
		}
	}
	t.attachLocked(follower{stream: s, followsJobs: true, onlyLooks: true}, inOrder(kept, 0), t.backlog.dropped)
	if !follow {
		t.finishLocked(s)
	}
}

// attachLocked begins a stream with earlier output. dropped counts the bytes that should be among that, and were not kept.
func (t *transcript) attachLocked(f follower, earlier []chunk, dropped int64) {
	f.add(protocol.Message{Event: protocol.Event{Start: &protocol.Started{PID: t.PID, Dropped: dropped}}})
	for _, piece := range earlier {
		f.addOutput(piece)
	}
	f.source.Store(t)
	t.followers = append(slices.Clone(t.followers), f)
	if t.closed {
		t.finishLocked(f.stream)
	}
}

// inOrder returns the output after the offset from, with no byte twice. It joins small pieces, since each message has a cost.
func inOrder(pieces []chunk, from int64) (joined []chunk) {
	startOf := func(c chunk) int64 { return c.end - int64(len(c.bytes)) }
	slices.SortFunc(pieces, func(a, b chunk) int { return cmp.Compare(startOf(a), startOf(b)) })
	for _, piece := range pieces {
		if piece.end <= from {
			continue
		}
		piece.bytes = slices.Clip(piece.bytes[max(0, from-startOf(piece)):])
		from = piece.end
		if n := len(joined); n > 0 && joined[n-1].end == startOf(piece) && joined[n-1].channel == piece.channel {
			if last := &joined[n-1]; len(last.bytes)+len(piece.bytes) <= chunkSize {
				last.bytes = append(last.bytes, piece.bytes...)
				last.end = piece.end
				continue
			}
		}
		joined = append(joined, piece)
	}
	return joined
}

func lengthOf(pieces []chunk) (length int64) {
	for _, piece := range pieces {
		length += int64(len(piece.bytes))
	}
	return length
}
