package e2b

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const (
	// frameHeaderSize is the bytes before a frame's message. See protocol.AppendFrame.
	frameHeaderSize = 5
	// maxFrame is the size of the largest message that the guest agent may send.
	maxFrame = 1 << 20
	// usualFrame is more than any message of a command's output takes. Every stream is charged for that,
	// and more if it waits on a larger one.
	usualFrame = 48 << 10
)

// clientResponse writes the answer to a client: a stream's frames, or else the guest agent's own bytes.
type clientResponse struct {
	w http.ResponseWriter
	// filter is nil only in tests.
	filter Filter
	// divert, if it is set, takes a stream's frames in place of w.
	divert func(frames []byte) error

	// mu is needed because a stream's keepalives have their own goroutine.
	mu    sync.Mutex
	begun bool
}

// write writes one message as a frame.
func (f *clientResponse) write(flags byte, message []byte) error {
	return f.send(protocol.AppendFrame(nil, flags, message))
}

// send writes whole frames.
func (f *clientResponse) send(whole []byte) error {
	if len(whole) == 0 {
		return nil
	}
	if f.divert != nil {
		f.mu.Lock()
		f.begun = true
		f.mu.Unlock()
		return f.divert(whole)
	}
	return f.pass(peer.Event{Status: http.StatusOK, Header: http.Header{"Content-Type": {protocol.StreamType}}, Body: whole})
}

// describe passes the runtime's headers on, unless the answer has begun.
func (f *clientResponse) describe(h http.Header) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, values := range h {
		if !f.begun && (strings.HasPrefix(name, "Torpor-") || name == peer.HeaderTiming) {
			f.w.Header()[name] = values
		}
	}
}

// pass writes part of an answer. Only the first part has its status and header written.
func (f *clientResponse) pass(e peer.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.begun {
		f.begun = true
		if f.filter != nil {
			e.Header = f.filter.Apply(e.Status, e.Header)
		}
		maps.Copy(f.w.Header(), e.Header)
		httpx.ForbidBuffering(f.w.Header())
		f.w.WriteHeader(e.Status)
	}
	if len(e.Body) > 0 {
		if _, err := f.w.Write(e.Body); err != nil {
			return errClientGone
		}
	}
	if http.NewResponseController(f.w).Flush() != nil {
		return errClientGone
	}
	return nil
}

// errClientGone has a code, so that answerWasLost does not take it for a lost answer.
var errClientGone = actor.Errorf("client_gone", "the client has gone")

// shorten cuts a guest's error, which may be nil, so that it fits in a usualFrame when it is encoded again. JSON can take six
// bytes for a character that the guest sent as one. The message still has room for the longest path.
func shorten(e *protocol.Error) *protocol.Error {
	if e == nil {
		return nil
	}
	return protocol.Errorf(protocol.Code(fmt.Sprintf("%.64s", e.Code)), "%.6000s", e.Message)
}

// firstFrame returns the first frame of b, or nil if it is not yet whole.
func firstFrame(b []byte) (frame []byte, err error) {
	if len(b) < frameHeaderSize {
		return nil, nil
	}
	size := int64(binary.BigEndian.Uint32(b[1:]))
	if size > maxFrame {
		return nil, protocol.Errorf(protocol.Internal, "the guest agent sent a message of %d bytes", size)
	}
	if frameHeaderSize+size > int64(len(b)) {
		return nil, nil
	}
	return b[:frameHeaderSize+size], nil
}
