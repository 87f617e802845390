package e2b

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/peer"
)

const (
	// A client hears from its stream this often, or it would hang up.
	keepaliveEvery = 20 * time.Second
	// A stream that has begun waits this long for a worker, since its process is waiting too.
	resumePatience = 5 * time.Minute
	// The agent keeps a stream's output for a while. If there was this much, it is told not to.
	releaseAfter = 256 << 10
)

// These end one response of the agent's, and not the stream.
var (
	errMore = errors.New("the agent asks to be resumed")
	errIdle = errors.New("the stream is idle")
	errLast = errors.New("the stream is over")
	// errEndedEarly is the agent's own doing. A response that the runtime cuts ends with an error that has a code.
	errEndedEarly = errors.New("its response ended early")
)

// stream is a command, a terminal or a watch. The client has one response, however many the agent gives.
// The agent numbers the messages, so each response goes on where the last was cut.
type stream struct {
	*visit
	out    *frames
	name   string
	cancel context.CancelCauseFunc
	done   chan struct{} // closed at its end

	seq    uint64 // of the last message that the client has
	size   int
	last   []byte // the agent's last frame, once it has come
	opened bool   // the agent may know of the stream
	node   string // that last ran it
	rest
}

func (v *visit) stream(ctx context.Context, out *frames, first peer.Request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &stream{visit: v, out: out, name: rand.Text(), cancel: cancel, done: make(chan struct{})}
	s.command = isCommand(first)
	defer v.streams.add(s)()
	if ms, err := strconv.ParseInt(first.Header.Get(protocol.HeaderTimeout), 10, 40); err == nil && ms > 0 {
		s.timed = true
		defer time.AfterFunc(time.Duration(ms)*time.Millisecond, func() {
			cancel(protocol.Errorf(protocol.DeadlineExceeded, "the timeout of %d ms is over", ms))
		}).Stop()
	}
	var pinging sync.WaitGroup
	pinging.Go(func() { s.keepAlive(ctx, path.Base(first.Target) == "WatchDir") })

	err := s.run(ctx, first)
	if ctx.Err() != nil && s.last == nil {
		err = context.Cause(ctx)
		s.release(ctx)
	} else if s.size > releaseAfter && s.last != nil {
		s.release(ctx) // before the end, or it could come after the client's pause, and wake the sandbox
	}
	cancel(nil)
	pinging.Wait()
	if s.last != nil {
		_ = out.send(s.last) // nobody is left to tell
		return nil
	}
	return err
}

// run returns nil only with s.last. The runtime may cut the stream any number of times, and each time it is resumed.
// run gives up only if the agent itself keeps ending its responses for nothing, or has not answered for resumePatience.
func (s *stream) run(ctx context.Context, req peer.Request) error {
	req.Key = rand.Text()
	req.Header.Set(protocol.HeaderStream, s.name)
	heard := time.Now()
	fruitless := 0 // responses in a row that the agent ended with no message
	for {
		seq := s.seq
		answered, err := s.attach(ctx, req)
		if answered {
			heard = time.Now()
		}
		if s.seq > seq || err == errIdle {
			fruitless = 0
		} else if err == errEndedEarly || err == errMore {
			fruitless++
		}
		code := actor.CodeOf(err)
		_, refused := errors.AsType[*protocol.Error](err)
		switch refusedHere := code == actor.NotDelivered || code == actor.Overloaded; {
		case err == errLast:
			return nil
		case ctx.Err() != nil || refused:
			return err
		case refusedHere && s.opened && time.Since(heard) < resumePatience:
			err = sleep(ctx, pollEvery)
		case refusedHere && s.opened, lostOnTheWay(ctx, err) && time.Since(heard) >= resumePatience:
			return actor.Errorf(actor.Unconfirmed,
				"the stream was cut, and could not be resumed (%v). Its process may still be there: connect to it", err)
		case fruitless > tries:
			return actor.Errorf(actor.Unconfirmed, "the guest agent keeps breaking the stream off: %v", err)
		case err == errIdle:
			err = s.park(ctx)
		case err == errMore, code == actor.AlreadyRan:
			err, answered = nil, true
		case lostOnTheWay(ctx, err):
			s.opened = true
			_ = sleep(ctx, pollEvery) // regain may return at once. It also reports the end of ctx.
			err = s.regain(ctx, s.node)
		}
		if code := actor.CodeOf(err); (code == actor.StateLost || code == actor.RolledBack) && s.seq > 0 {
			return errCrashed // the SDK keeps quiet about a handle that nobody waits for, so the next call is told too
		} else if err != nil {
			return s.explain(ctx, s.ws, err)
		}
		if answered { // or else the same id finds out whether it was delivered
			req = peer.Request{
				Key:    rand.Text(),
				Method: http.MethodPost,
				Target: "/agent.Stream/Resume",
				Header: http.Header{"Content-Type": {protocol.StreamType}},
				Body:   protocol.AppendFrame(nil, 0, encode(protocol.Resume{Stream: s.name, After: s.seq})),
			}
		}
	}
}

// attach passes on the messages of one response. It always returns an error, which says how that ended.
func (s *stream) attach(ctx context.Context, req peer.Request) (answered bool, err error) {
	req.Header.Set("Keepalive-Ping-Interval", strconv.Itoa(int(askEvery/time.Second)))
	req.Header.Set(protocol.HeaderIdle, "true")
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
		pending = append(pending, e.Body...)
		var batch []byte
		for {
			frame, err := cutFrame(pending)
			pending = pending[len(frame):]
			if frame != nil {
				batch, err = s.take(ctx, batch, frame)
			}
			if frame == nil || err != nil {
				return cmp.Or(s.out.send(batch), err)
			}
		}
	})
	if code := actor.CodeOf(err); code == actor.NotDelivered || code == actor.Overloaded {
		s.opened = opened
	}
	if err == nil {
		err = errEndedEarly
	}
	return answered, err
}

// take adds a frame to batch, if it is one for the client.
func (s *stream) take(ctx context.Context, batch, frame []byte) ([]byte, error) {
	var m struct {
		Seq        uint64
		More, Idle bool
	}
	switch err := json.Unmarshal(frame[frameHead:], &m); {
	case err != nil:
		return batch, protocol.Errorf(protocol.Internal, "the guest agent sent a message that is not JSON")
	case frame[0] == protocol.FlagLast && m.More:
		return batch, errMore
	case frame[0] == protocol.FlagLast:
		s.last = frame
		return batch, errLast
	case m.Seq == 0: // a keepalive
		return batch, s.mayRest(ctx, m.Idle)
	case m.Seq != s.seq+1:
		return batch, protocol.Errorf(protocol.DataLoss, "the guest agent sent message %d after %d", m.Seq, s.seq)
	}
	s.seq = m.Seq
	s.size += len(frame)
	s.idle = false
	s.outputAt = time.Now()
	return append(batch, frame...), nil
}

func (s *stream) keepAlive(ctx context.Context, watch bool) {
	message := `{"event":{"keepalive":{}}}`
	if watch {
		message = `{"keepalive":{}}`
	}
	for sleep(ctx, keepaliveEvery) == nil {
		s.out.mu.Lock()
		begun := s.out.begun // the SDK wants the start first
		s.out.mu.Unlock()
		if begun {
			_ = s.out.write(0, []byte(message)) // ctx ends too
		}
	}
}

// release has the agent drop the stream. Otherwise its process would be held up for a while, once it had filled that.
func (s *stream) release(ctx context.Context) {
	own := actor.CodeOf(context.Cause(ctx)) == paused // the pause waits for this
	ctx, cancel := bounded(context.WithoutCancel(ctx))
	defer cancel()
	if ws, _, err := s.load(ctx, s.ws.ID); !s.opened || err != nil || isPaused(ws) && !own {
		return
	}
	req := peer.Request{
		Key:    rand.Text(),
		Method: http.MethodPost,
		Target: "/agent.Stream/Release",
		Header: http.Header{"Content-Type": {"application/json"}},
		Body:   encode(protocol.Resume{Stream: s.name}),
	}
	_ = s.send(ctx, req, func(peer.Event) error { return nil }) // the agent gives up on it in the end
}

// streams is this router's open streams, by sandbox.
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

// end ends a sandbox's streams, and waits a little for them to be released.
func (s *streams) end(ctx context.Context, uid actor.UID, why error) {
	var ending []chan struct{}
	s.mu.Lock()
	for st := range s.open[uid] {
		st.cancel(why)
		ending = append(ending, st.done)
	}
	s.mu.Unlock()
	ctx, cancel := bounded(ctx)
	defer cancel()
	for _, done := range ending {
		select {
		case <-done:
		case <-ctx.Done():
			return
		}
	}
}
