package agent

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const (
	// maxMessage is the size of the largest message. It is the same as the largest body that the API takes.
	maxMessage = 64 << 20
	// quickAnswerTime is how long a call may hold up the mailbox, in the hope of answering with the right status. It is a
	// judgement.
	quickAnswerTime = 100 * time.Millisecond
)

// call is a request and its response.
type call struct {
	w     http.ResponseWriter
	r     *http.Request
	begun bool
}

// begin sends the status 200 and what has been written, which lets the mailbox deliver the next request.
func (c *call) begin() {
	c.begun = true
	_ = http.NewResponseController(c.w).Flush() // The next write returns any error.
}

// runMaybeSlow runs work, and begins the response if that takes longer than quickAnswerTime.
func (c *call) runMaybeSlow(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-time.After(quickAnswerTime):
		c.begin()
		return <-done
	}
}

func (c *call) reply(status int, body any) {
	if !c.begun {
		c.w.Header().Set("Content-Type", "application/json")
		c.w.WriteHeader(status)
	}
	_, _ = c.w.Write(encode(body)) // If this fails, the client has gone.
}

// duration reads a header that counts units. It is zero if absent.
func (c *call) duration(header string, unit time.Duration) time.Duration {
	n, _ := strconv.ParseUint(c.r.Header.Get(header), 10, 32) // A number that is too large gives the largest.
	return time.Duration(n) * unit
}

// decode reads a request whole, since only then does net/http notice a client that hangs up.
func (c *call) decode(contentType string, req any) error {
	if got := c.r.Header.Get("Content-Type"); !strings.HasPrefix(got, contentType) {
		return protocol.Errorf(protocol.InvalidArgument, "the content type must be %s, not %.60q", contentType, got)
	}
	var message []byte
	var err error
	if contentType == protocol.StreamType {
		_, message, err = protocol.ReadFrame(c.r.Body, maxMessage)
		_, _ = io.Copy(io.Discard, c.r.Body)
	} else {
		message, err = io.ReadAll(io.LimitReader(c.r.Body, maxMessage))
	}
	if err == nil {
		err = json.Unmarshal(message, req)
	}
	return malformed(err)
}

func malformed(err error) error {
	if err == nil {
		return nil
	}
	return protocol.Errorf(protocol.InvalidArgument, "the request cannot be read: %v", err)
}

// emptyAnswer is an answer with no fields.
var emptyAnswer = struct{}{}

// plain serves a call of one request and one answer. If fn returns neither an answer nor an error, it has written its own.
func plain[Request any](fn func(*call, Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r}
		w.Header().Set("Content-Type", "application/json")
		var req Request
		var answer any
		err := c.decode("application/json", &req)
		if err == nil {
			answer, err = fn(c, req)
		}
		c.conclude(answer, err)
	}
}

// conclude ends a plain call.
func (c *call) conclude(answer any, err error) {
	switch e := protocolError(err); {
	case e != nil && c.begun:
		panic(http.ErrAbortHandler) // The status 200 has been sent, so only an abort keeps this from being taken for a success.
	case e != nil:
		c.reply(e.Code.Status(), e)
	case answer != nil:
		c.reply(http.StatusOK, answer)
	}
}

// streaming serves a call that answers in frames. fn writes the last one, unless it returns an error.
func streaming[Request any](fn func(*call, Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r}
		w.Header().Set("Content-Type", protocol.StreamType)
		var req Request
		err := c.decode(protocol.StreamType, &req)
		if err == nil {
			err = fn(c, req)
		}
		if err != nil {
			_, _ = w.Write(appendLast(nil, protocol.Last{Error: protocolError(err)}))
		}
	}
}

func appendLast(b []byte, last protocol.Last) []byte {
	return protocol.AppendFrame(b, protocol.FlagLast, encode(last))
}

// restCall serves a call that does not use Connect. The code in its errors is an HTTP status.
func restCall(fn func(*call) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r}
		if e := protocolError(fn(c)); e != nil {
			status := e.Code.Status()
			if e.Code == protocol.ResourceExhausted {
				status = http.StatusInsufficientStorage
			}
			_, _ = io.Copy(io.Discard, r.Body) // Otherwise closing would reset the connection, and the answer could be lost.
			c.reply(status, map[string]any{"code": status, "message": e.Message})
		}
	}
}

// protocolError is the one place where an error gets its code.
func protocolError(err error) *protocol.Error {
	if e, ok := errors.AsType[*protocol.Error](err); ok || err == nil {
		return e
	}
	code := protocol.Internal
	switch errno, _ := errors.AsType[syscall.Errno](err); {
	case errors.Is(err, fs.ErrNotExist), errno == syscall.ENOTDIR:
		code = protocol.NotFound
	case errors.Is(err, fs.ErrExist):
		code = protocol.AlreadyExists
	case errors.Is(err, fs.ErrPermission):
		code = protocol.PermissionDenied
	case errno == syscall.ENOSPC, errno == syscall.EAGAIN, errno == syscall.EMFILE:
		code = protocol.ResourceExhausted
	case errno == syscall.EISDIR, errno == syscall.EINVAL, errno == syscall.ENAMETOOLONG, errno == syscall.ELOOP, errno == syscall.E2BIG:
		code = protocol.InvalidArgument
	}
	return &protocol.Error{Code: code, Message: err.Error()}
}

func encode(v any) []byte {
	b, _ := json.Marshal(v) // None of our types can fail.
	return b
}
