package agent

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Bytes that a response has been given are not safe: megabytes of them lie in buffers between here
// and the client, and a pause throws those away. So a named stream forgets a message only when a
// client resumes after it. To make clients do that, each response stops after one window.
const (
	window   = 1 << 20
	capacity = 2 * window // It is larger than a window, so that the process runs on while its client resumes.
	// overhead is what a message costs besides its bytes.
	overhead = 48
	// batch is the most bytes that are written at a time.
	batch = 64 << 10

	// fullTimeout is the least time for which a full stream with no response blocks what feeds it. It is counted in steps,
	// because the clock runs on while the guest is frozen, and that must cost one step only.
	fullTimeout      = time.Minute
	fullTimeoutSteps = 60
)

// stream is the messages on their way to one client.
type stream struct {
	table *streams      // It is the table that made the stream.
	named bool          // The stream has a name, and so can be resumed.
	done  chan struct{} // It is closed once no message will be added.
	// source is the output that the stream follows. It is nil for a watch.
	source atomic.Pointer[transcript]

	mu sync.Mutex
	// changed is closed and replaced at each change.
	changed chan struct{}
	// messages holds those that are not yet forgotten. Their bytes are never written, since other streams share them.
	// A message that is not a process's output has no channel, and its bytes are JSON.
	messages []chunk
	// forgotten counts the messages before messages[0].
	forgotten uint64
	// size is the memory that messages holds, in bytes.
	size int
	// last is set when done is closed.
	last *protocol.Last
	// reader is the call whose response is open, or nil.
	reader *call
	// lastReadAt is when the last response or poll ended, or the client last called Keep.
	lastReadAt time.Time
	// releases is set if the client has sent HeaderReleases, and no pause has ended its handle since.
	releases bool
	// pauses is the client's HeaderPauses.
	pauses string
	// tied is set if its end kills its process. The table's mu guards it.
	tied bool
	// generation is the guest's, as of the start of the last response.
	generation string
	// sentWhole is set once a response has been given the stream's end, which is then taken to arrive.
	// It stays unset if the client has been asked to release the stream, since only that release shows that the end has arrived.
	sentWhole bool
	// endGiven is set once a response has been given the stream's end, whether or not it has arrived.
	endGiven bool
	// outputGiven and outputForgotten are the ends of the last output that a response was given, and of the last that was forgotten.
	outputGiven, outputForgotten int64
}

func (s *stream) changeLocked() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// awaitsClientLocked reports whether the stream's client may still be trying to come back to it.
func (s *stream) awaitsClientLocked(now time.Time) bool {
	return s.releases && now.Sub(s.lastReadAt) < protocol.KeptFor
}

// generation changes in a fork, and with each rollback or rewind.
// It is empty if it cannot be read, as outside a sandbox.
func (t *streams) generation() string {
	text, _ := os.ReadFile(t.generationFile)
	return string(text)
}

// isInheritedLocked reports whether the guest has become a copy since the stream's last response. Its client has stayed behind.
func (s *stream) isInheritedLocked() bool {
	return s.generation != "" && s.generation != cmp.Or(s.table.generation(), s.generation)
}

// push adds a message once there is room. It reports whether the stream goes on.
func (s *stream) push(message []byte) bool {
	s.awaitRoom()
	return s.addOutput(chunk{bytes: message})
}

// awaitRoom returns once the stream has room, or has ended. It ends a stream that nobody comes back for.
func (s *stream) awaitRoom() {
	if !s.awaitWhileWanted(func() bool { return s.size < capacity }) {
		s.finish(protocol.Errorf(protocol.DataLoss, "nobody read the full stream for %v or more, so it was given up", fullTimeout))
		s.settle(0)
	}
}

// awaitWhileWanted returns true once the stream has ended, or isSoLocked does. It returns false if nobody comes back for the stream.
func (s *stream) awaitWhileWanted(isSoLocked func() bool) bool {
	for steps := 0; ; {
		s.mu.Lock()
		if s.last != nil || isSoLocked() {
			s.mu.Unlock()
			return true
		}
		if s.reader == nil && (s.isInheritedLocked() || steps >= fullTimeoutSteps && !s.awaitsClientLocked(time.Now())) {
			s.mu.Unlock()
			return false
		}
		changed := s.changed
		var step <-chan time.Time
		if s.reader == nil {
			step = time.After(fullTimeout / fullTimeoutSteps)
		} else {
			steps = 0
		}
		s.mu.Unlock()
		select {
		case <-changed:
		case <-step:
			steps++
		}
	}
}

// add is push for the first and the last message, which do not wait for room.
func (s *stream) add(m protocol.Message) { s.addOutput(chunk{bytes: encode(m)}) }

// addOutput adds a message at once. It reports whether the stream goes on.
func (s *stream) addOutput(message chunk) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil {
		return false
	}
	s.messages = append(s.messages, message)
	s.size += len(message.bytes) + overhead
	s.changeLocked()
	return true
}

// finish ends the stream after the messages that it has. Only the first call counts.
func (s *stream) finish(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = &protocol.Last{Error: protocolError(err)}
		close(s.done)
		s.changeLocked()
	}
}

// remainder is what a stream's client may lack of a process's output.
type remainder struct {
	chunks []chunk
	// received is the offset up to which the client is taken to have the output. Unless it has said so, chunks may begin before that.
	received int64
	// sawEnd is set if the client is taken to have the whole stream. Otherwise cut says that it has no response open.
	sawEnd, cut bool
}

// remainder takes the number of the last message that the client has read, or zero if it has not said.
// It is then taken to have all that a response was given.
func (s *stream) remainder(after uint64) remainder {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := remainder{received: s.outputForgotten, sawEnd: s.endGiven}
	if after == 0 {
		r.received = s.outputGiven
	}
	for i, m := range s.messages {
		if s.forgotten+uint64(i) < after || after == 0 && s.endGiven {
			r.received = max(r.received, m.end)
			continue
		}
		r.sawEnd = false
		if m.channel != 0 {
			r.chunks = append(r.chunks, m)
		}
	}
	r.cut = !r.sawEnd && s.reader == nil
	return r
}

// settle follows the end of a stream whose client will not come back for the rest. after is as for remainder.
func (s *stream) settle(after uint64) {
	if t := s.source.Swap(nil); t != nil {
		t.settle(s, after)
		t.table.review()
	}
}

// discard ends the stream and its response, and frees its messages. after is as for remainder.
func (s *stream) discard(after uint64) {
	s.finish(protocol.Errorf(protocol.NotFound, "the stream has been forgotten"))
	s.settle(after)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reader = nil
	s.forgetLocked(len(s.messages))
}

func (s *stream) finished() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// limit ends the stream when the call's time is up.
func (s *stream) limit(c *call) {
	if d := c.duration(protocol.HeaderTimeout, time.Millisecond); d > 0 {
		go func() {
			select {
			case <-time.After(d):
				s.finish(timedOut(d))
			case <-s.done:
				forgetStoppedTimers()
			}
		}()
	}
}

// forgetStoppedTimers follows the stop of a long timer. A thread of the runtime's may still be sleeping until then, and to the node
// that is a timer like any other, for which it keeps a running E2B sandbox awake. A short timer makes that thread look again.
func forgetStoppedTimers() { time.AfterFunc(10*time.Millisecond, func() {}) }

func timedOut(d time.Duration) error {
	return protocol.Errorf(protocol.DeadlineExceeded, "the timeout of %v is over", d)
}

func (s *stream) forgetLocked(count int) {
	for _, m := range s.messages[:count] {
		s.size -= len(m.bytes) + overhead
		s.outputForgotten = max(s.outputForgotten, m.end)
	}
	clear(s.messages[:count])
	s.messages = s.messages[count:]
	s.forgotten += uint64(count)
	s.changeLocked()
}

// attach makes c the stream's only response, and forgets the messages up to after, which its client has.
func (s *stream) attach(c *call, after uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if end := s.forgotten + uint64(len(s.messages)); after < s.forgotten || after > end {
		return protocol.Errorf(protocol.DataLoss, "the stream can be resumed after %d to %d, not after %d", s.forgotten, end, after)
	}
	s.reader = c
	s.releases = s.releases || c.r.Header.Get(protocol.HeaderReleases) == "true"
	s.generation = s.table.generation()
	s.pauses = c.r.Header.Get(protocol.HeaderPauses)
	s.forgetLocked(int(after - s.forgotten))
	return nil
}

func (s *stream) detach(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reader == c {
		s.reader = nil
		s.lastReadAt = time.Now()
		s.changeLocked()
	}
}

// serve answers c with the messages that follow the one numbered after. It goes on until the stream ends, c's client
// goes, or another call takes over.
func (s *stream) serve(c *call, after uint64, keepalive string) error {
	if !s.named {
		defer s.discard(0)
	}
	if err := s.attach(c, after); err != nil {
		return err
	}
	defer s.detach(c)
	var ping <-chan time.Time
	if every := c.duration("Keepalive-Ping-Interval", time.Second); every > 0 && keepalive != "" {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		ping = ticker.C
	}
	r := response{after: after, raw: c.r.Header.Get(protocol.HeaderRaw) == "true"}
	for {
		s.mu.Lock()
		if s.reader != c {
			s.mu.Unlock()
			return nil
		}
		ended := r.fillLocked(s)
		changed := s.changed
		s.mu.Unlock()

		if _, err := c.w.Write(r.frames); err != nil || ended {
			return nil
		}
		wrote := len(r.frames) > 0
		r.frames = r.frames[:0]
		if wrote {
			continue
		}
		c.begin()
		select {
		case <-changed:
		case <-ping:
			if !r.stopped {
				r.frames = protocol.AppendFrame(r.frames, 0, []byte(keepalive))
			}
		case <-c.r.Context().Done():
			return nil
		}
	}
}

// response is how far one call has got in a stream.
type response struct {
	// frames are waiting to be written.
	frames []byte
	// after is the number of the last message that has been put in frames.
	after uint64
	size  int
	// stopped is set once the response has had its window.
	stopped bool
	// raw is set if the call has asked for output as it is.
	raw bool
}

// add puts the next message in a frame.
func (r *response) add(m chunk, numbered bool) {
	r.after++
	r.size += len(m.bytes) + overhead
	if m.channel != 0 && r.raw {
		r.frames = protocol.AppendRaw(r.frames, r.after, m.channel, m.bytes)
		return
	}
	text := m.bytes
	if m.channel != 0 {
		text = encode(protocol.Message{Event: protocol.Event{Data: m.channel.Data(m.bytes)}})
	}
	if numbered {
		r.frames = protocol.AppendFrame(r.frames, 0, fmt.Appendf(nil, `{"seq":%d,`, r.after), text[1:])
	} else {
		r.frames = protocol.AppendFrame(r.frames, 0, text)
	}
}

// fillLocked adds the next frames, and reports whether they end the stream.
//
// Preconditions: s.mu is held, and r is s's reader.
func (r *response) fillLocked(s *stream) (ended bool) {
	if r.stopped {
		return false
	}
	unsent := s.messages[r.after-s.forgotten:]
	for ; len(unsent) > 0 && len(r.frames) < batch; unsent = unsent[1:] {
		r.add(unsent[0], s.named)
		s.outputGiven = max(s.outputGiven, unsent[0].end)
	}
	switch {
	case len(unsent) == 0 && s.last != nil:
		last := *s.last
		last.Release = s.releases && !s.sentWhole && !s.table.keepUnreleased(s.size)
		s.sentWhole = !last.Release
		s.endGiven = true
		r.frames = appendLast(r.frames, last)
		return true
	case s.named && r.size >= window:
		r.frames = appendLast(r.frames, protocol.Last{More: true})
		r.stopped = true
	case !s.named && r.after > s.forgotten:
		s.forgetLocked(int(r.after - s.forgotten))
	}
	return false
}

// take serves a client that polls. It returns about size bytes of messages. Once none are left, it returns the stream's
// error.
func (s *stream) take(size int) (messages [][]byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for ; count < len(s.messages) && size > 0; count++ {
		size -= len(s.messages[count].bytes)
		messages = append(messages, s.messages[count].bytes)
	}
	if count == 0 && s.last != nil && s.last.Error != nil {
		return nil, s.last.Error
	}
	s.lastReadAt = time.Now()
	s.forgetLocked(count)
	return messages, nil
}
