package e2b

import (
	"encoding/binary"
	"maps"
	"net/http"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/peer"
)

const (
	frameHead = 5
	maxFrame  = 1 << 20
)

// frames is the answer to a client: a stream's frames, or else the agent's own bytes.
type frames struct {
	w http.ResponseWriter

	mu    sync.Mutex // a stream's keepalives have their own goroutine
	begun bool
}

func (f *frames) write(flags byte, message []byte) error {
	return f.send(protocol.AppendFrame(nil, flags, message))
}

// send writes whole frames.
func (f *frames) send(whole []byte) error {
	if len(whole) == 0 {
		return nil
	}
	return f.pass(peer.Event{Status: http.StatusOK, Header: http.Header{"Content-Type": {protocol.StreamType}}, Body: whole})
}

// describe passes the runtime's headers on, if it is not too late.
func (f *frames) describe(h http.Header) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, values := range h {
		if !f.begun && (strings.HasPrefix(name, "Torpor-") || name == peer.HeaderTiming) {
			f.w.Header()[name] = values
		}
	}
}

// pass writes part of an answer. Only the first has its status and header written.
func (f *frames) pass(e peer.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.begun {
		f.begun = true
		maps.Copy(f.w.Header(), e.Header)
		f.w.Header().Del("Location") // the SDK would follow it, from inside its own network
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

// errClientGone has a code, so that it is not taken for a lost answer.
var errClientGone = actor.Errorf("client_gone", "the client has gone")

// cutFrame returns the first frame of b, or nil if it is not yet whole.
func cutFrame(b []byte) (frame []byte, err error) {
	if len(b) < frameHead {
		return nil, nil
	}
	size := int64(binary.BigEndian.Uint32(b[1:]))
	if size > maxFrame {
		return nil, protocol.Errorf(protocol.Internal, "the guest agent sent a message of %d bytes", size)
	} else if frameHead+size > int64(len(b)) {
		return nil, nil
	}
	return b[:frameHead+size], nil
}
