package e2b

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// keepaliveEvery is how often a client hears from its stream. Without that it would hang up.
	keepaliveEvery = 20 * time.Second
	// resumeTimeout is how long a stream that has begun waits for a worker. It is long, since its process is waiting too.
	// The guest agent waits longer: see protocol.KeptFor.
	resumeTimeout = 5 * time.Minute
	// releaseAfter is the amount of output above which the guest agent is told to drop a stream that has ended. It keeps a
	// smaller one for a while, which saves a request, unless it asks for a release.
	releaseAfter = protocol.KeptAbove
)

// These errors end one response of the guest agent's. Only errLast ends the stream.
var (
	errMore = errors.New("the agent asks to be resumed")
	errLast = errors.New("the stream is over")
	// errEndedEarly is the guest agent's own doing. A response that the runtime breaks off ends with an error that has a
	// code.
	errEndedEarly = errors.New("its response ended early")
)

// stream is a command, a terminal or a watch. The client has one response, however many the guest agent gives.
// The guest agent numbers the messages, so each response goes on where the last was broken off.
type stream struct {
	*agentCall
	out    *clientResponse
	name   string // The guest agent knows the stream by this name.
	cancel context.CancelCauseFunc
	done   chan struct{} // It is closed when the stream ends.

	seq    uint64 // This is the number of the last message that the client has.
	size   int    // The client has been sent this many bytes.
	last   []byte // This is the guest agent's last frame, once it has come.
	opened bool   // The guest agent may know of the stream.
	large  bool   // The request has been charged for a frame of any size.
	node   string // This node gave the latest response.

	releaseAsked bool        // The last frame has asked for a release.
	sending      atomic.Bool // Messages are being written to the client.

	pausing atomic.Pointer[context.Context] // It lasts while a pause on this router waits for the stream to end.
}

// stream serves a call whose answer is a stream. first is the request that begins it.
func (c *agentCall) stream(ctx context.Context, out *clientResponse, first peer.Request) error {
	// This comes first, so that a refusal means that nothing has run.
	if err := c.Charge(ctx, usualFrame); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &stream{agentCall: c, out: out, name: rand.Text(), cancel: cancel, done: make(chan struct{})}
	defer c.streams.add(s)()
	if ms, err := strconv.ParseInt(first.Header.Get(protocol.HeaderTimeout), 10, 40); err == nil && ms > 0 {
		defer time.AfterFunc(time.Duration(ms)*time.Millisecond, func() {
			cancel(protocol.Errorf(protocol.DeadlineExceeded, "the timeout of %d ms is over", ms))
		}).Stop()
	}
	var pinging sync.WaitGroup
	pinging.Go(func() { s.keepAlive(ctx, path.Base(first.Target) == "WatchDir") })
	pinging.Go(func() { s.keepWhileBehind(ctx) })

	err := s.run(ctx, first)
	if ctx.Err() != nil && s.last == nil {
		err = context.Cause(ctx)
		s.release(ctx)
	} else if s.last != nil && (s.size > releaseAfter || s.releaseAsked) {
		// This comes before the client sees the end. Otherwise it could follow the client's pause, and wake the actor.
		s.release(ctx)
	}
	cancel(nil)
	pinging.Wait()
	if s.last != nil {
		_ = out.send(s.last) // If this fails, the client has gone.
		return nil
	}
	return err
}

// run follows the stream to its end, and returns nil only when s.last is set. The runtime may break a response off any
// number of times, and each time run resumes it. It gives up only if the guest agent itself keeps ending its responses
// with no message, or has not answered for resumeTimeout.
func (s *stream) run(ctx context.Context, req peer.Request) error {
	req.Key = rand.Text()
	req.Header.Set(protocol.HeaderStream, s.name)
	lastAnswer := time.Now()
	emptyResponses := 0 // It counts the responses in a row that the guest agent ended with no message.
	for {
		seq := s.seq
		answered, err := s.attach(ctx, req)
		if answered {
			lastAnswer = time.Now()
		}
		if s.seq > seq {
			emptyResponses = 0
		} else if err == errEndedEarly || err == errMore {
			emptyResponses++
		}
		code := actor.CodeOf(err)
		_, agentRefused := errors.AsType[*protocol.Error](err)
		asleepAt, fellAsleep := actor.AsleepAt(err)
		switch {
		case err == errLast:
			return nil
		case ctx.Err() != nil || agentRefused:
			return err
		case wasRefused(err) && s.opened && time.Since(lastAnswer) < resumeTimeout:
			_ = wait.Sleep(ctx, pollEvery) // stillRunning reports the end of ctx.
			err = s.stillRunning(ctx)
		case wasRefused(err) && s.opened, answerWasLost(ctx, err) && time.Since(lastAnswer) >= resumeTimeout:
			return actor.Errorf(actor.Unconfirmed,
				"the stream was cut, and could not be resumed (%v). Its process may still be there: connect to it", err)
		case emptyResponses > maxAttempts:
			return actor.Errorf(actor.Unconfirmed, "the guest agent keeps breaking the stream off: %v", err)
		case fellAsleep:
			err = s.awaitWake(ctx, asleepAt)
			lastAnswer = time.Now() // No answer was due during the sleep.
		case err == errMore, code == actor.AlreadyRan:
			err = s.stillRunning(ctx) // Another router may have paused the sandbox, and the next request would wake it.
			answered = true
		case answerWasLost(ctx, err):
			s.opened = true
			_ = wait.Sleep(ctx, pollEvery) // awaitNextNode may return at once. It also reports the end of ctx.
			err = s.awaitNextNode(ctx, s.node)
		}
		if code := actor.CodeOf(err); (code == actor.StateLost || code == actor.RolledBack) && s.seq > 0 {
			// The crash is not recorded as told. The SDK says nothing of a handle that nobody waits for, so the next call must
			// report it too.
			return errCrashed
		} else if err != nil {
			return s.translateError(ctx, s.ws, s.client, err)
		}
		// If there was no answer, the same request is sent again, and its id finds out whether it was delivered.
		if answered {
			req = s.resumeRequest()
		}
	}
}

// resumeRequest asks the guest agent for the messages after the last that the client has.
func (s *stream) resumeRequest() peer.Request {
	return peer.Request{
		Key:    rand.Text(),
		Method: http.MethodPost,
		Target: "/agent.Stream/Resume",
		Header: http.Header{"Content-Type": {protocol.StreamType}},
		Body:   protocol.AppendFrame(nil, 0, encode(protocol.Resume{Stream: s.name, After: s.seq})),
	}
}

// attach passes on the messages of one response. It always returns an error, which says how that ended.
func (s *stream) attach(ctx context.Context, req peer.Request) (answered bool, err error) {
	req.Resumable = true
	req.Header.Set(protocol.HeaderReleases, "true")
	opened := s.opened
	s.opened = true
	var pending []byte
	err = s.send(ctx, req, func(e peer.Event) error {
		if e.Stage == peer.Begun {
			answered = true
			s.node = e.Header.Get(peer.HeaderNode)
			s.out.describe(e.Header)
			if e.Status != http.StatusOK {
				return protocol.Errorf(protocol.CodeOf(e.Status), "the guest agent answered %d: %.300s", e.Status, e.Body)
			}
		}
		if s.last != nil {
			return nil
		}
		pending = append(pending, e.Body...)
		var batch []byte
		for {
			frame, err := firstFrame(pending)
			pending = pending[len(frame):]
			if frame != nil {
				batch, err = s.take(batch, frame)
			}
			if err == errLast { // The stream is over only when its response has ended, which waits for a checkpoint if the guest has synced.
				return s.sendToClient(batch)
			}
			if frame == nil || err != nil {
				if len(batch) > 0 {
					pending = bytes.Clone(pending) // Otherwise it would keep the frames that have been sent.
				}
				return cmp.Or(s.sendToClient(batch), err, s.chargePending(ctx, len(pending)))
			}
		}
	})
	if wasRefused(err) {
		s.opened = opened
	}
	switch {
	case err != nil:
		s.last = nil
	case s.last != nil:
		err = errLast
	default:
		err = errEndedEarly
	}
	return answered, err
}

func (s *stream) sendToClient(frames []byte) error {
	s.sending.Store(true)
	defer s.sending.Store(false)
	return s.out.send(frames)
}

// keepWhileBehind tells the guest agent that a slow client is still there, until ctx ends. While a write to the client
// waits, the stream would not notice that a move has cut its response, and so would not resume it.
func (s *stream) keepWhileBehind(ctx context.Context) {
	own := &agentCall{Server: s.Server, ws: s.ws, client: s.client} // It takes no place in the client's order.
	for wait.Sleep(ctx, s.keepEvery) == nil {
		if s.sending.Load() {
			own.tellAgent(ctx, "Keep", protocol.Resume{Stream: s.name}, false)
		}
	}
}

// chargePending charges the stream, once, if it holds an unusually large part of a frame.
func (s *stream) chargePending(ctx context.Context, size int) error {
	if s.large || size <= usualFrame {
		return nil
	}
	if s.Charge(ctx, 2*maxFrame) != nil {
		return protocol.Errorf(protocol.Internal,
			"this router has no room for a large message of the guest agent's. The process may still be there: connect to it")
	}
	s.large = true
	return nil
}

// take adds a frame to batch, if it is one for the client.
func (s *stream) take(batch, frame []byte) ([]byte, error) {
	var m struct {
		Seq uint64
		protocol.Last
	}
	switch err := json.Unmarshal(frame[frameHeaderSize:], &m); {
	case err != nil:
		return batch, protocol.Errorf(protocol.Internal, "the guest agent sent a message that is not JSON")
	case frame[0] == protocol.FlagLast && m.More:
		return batch, errMore
	case frame[0] == protocol.FlagLast:
		// Only the error is for the client.
		s.last = protocol.AppendFrame(nil, protocol.FlagLast, encode(protocol.Last{Error: shorten(m.Error)}))
		s.releaseAsked = m.Release
		return batch, errLast
	case m.Seq != s.seq+1:
		return batch, protocol.Errorf(protocol.DataLoss, "the guest agent sent message %d after %d", m.Seq, s.seq)
	}
	s.seq = m.Seq
	s.size += len(frame)
	return append(batch, frame...), nil
}

// keepAlive sends the client keepalives until ctx ends.
func (s *stream) keepAlive(ctx context.Context, watch bool) {
	message := `{"event":{"keepalive":{}}}`
	if watch {
		message = `{"keepalive":{}}`
	}
	for wait.Sleep(ctx, keepaliveEvery) == nil {
		s.out.mu.Lock()
		begun := s.out.begun // The SDK wants the start message before any keepalive.
		s.out.mu.Unlock()
		if begun {
			_ = s.out.write(0, []byte(message)) // If the client has gone, ctx ends too.
		}
	}
}

// release has the guest agent drop the stream. Otherwise the process would block for a while, once its output had
// filled the stream's buffer.
func (s *stream) release(ctx context.Context) {
	if !s.opened {
		return
	}
	passedOn := protocol.Resume{Stream: s.name, After: s.seq} // The guest agent keeps the output after that for the next client.
	// A paused E2B sandbox must not be woken. But a pause on this router waits a little for the release before it saves.
	pausing := s.pausing.Load()
	if pausing == nil || (*pausing).Err() != nil {
		s.tellAgent(context.WithoutCancel(ctx), "Release", passedOn, false)
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(*pausing, cancel)
	defer stop()
	s.tellAgent(ctx, "Release", passedOn, true)
}

// releaseName has the guest agent drop what it keeps for a transfer. It does so even if ctx has ended.
func (c *agentCall) releaseName(ctx context.Context, name string) {
	// If this fails, the guest agent drops it by itself in the end.
	c.tellAgent(context.WithoutCancel(ctx), "Release", protocol.Resume{Stream: name}, false)
}

// tellAgent makes one try of a call about a name, whose answer does not matter.
func (c *agentCall) tellAgent(ctx context.Context, method string, about protocol.Resume, evenIfPaused bool) {
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	if ws, _, err := c.load(ctx, c.ws.ID); err != nil || ws.IsPaused() && !evenIfPaused {
		return
	}
	req := peer.Request{
		Key:    rand.Text(),
		Method: http.MethodPost,
		Target: "/agent.Stream/" + method,
		Header: http.Header{"Content-Type": {"application/json"}},
		Body:   encode(about),
	}
	if evenIfPaused {
		c = &agentCall{Server: c.Server, ws: c.ws, client: c.client, evenIfPaused: true}
	}
	_ = c.send(ctx, req, func(peer.Event) error { return nil })
}

// streams holds this router's open streams, by actor.
type streams struct {
	mu   sync.Mutex
	open map[actor.UID]map[*stream]bool
}

func (s *streams) add(st *stream) (remove func()) {
	uid := st.ws.UID
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[uid] == nil {
		s.open[uid] = map[*stream]bool{}
	}
	s.open[uid][st] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open[uid], st)
		if len(s.open[uid]) == 0 {
			delete(s.open, uid)
		}
		close(st.done)
	}
}

// end ends a sandbox's streams for a pause, and waits a little for them to be released.
func (s *streams) end(ctx context.Context, uid actor.UID, why error) {
	ctx, cancel := withStepTimeout(ctx)
	defer cancel()
	var ending []chan struct{}
	s.mu.Lock()
	for st := range s.open[uid] {
		st.pausing.Store(&ctx)
		st.cancel(why)
		ending = append(ending, st.done)
	}
	s.mu.Unlock()
	for _, done := range ending {
		select {
		case <-done:
		case <-ctx.Done():
			return
		}
	}
}
