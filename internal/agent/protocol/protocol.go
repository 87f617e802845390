// Package protocol is what the guest agent and its clients say to each other. docs/agent.md describes it.
package protocol

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// Port is where the agent listens.
	Port = 49983
	// Program is where a template has the agent.
	Program = "/.torpor/agent"
	// DefaultsFile has what /init has told the agent, and OutputFolder the output of commands that nobody has read.
	DefaultsFile = Program + ".json"
	OutputFolder = Program + "-output"

	// HeaderVersion is in every answer, and has Version. An actor keeps the agent that it was made with, and the first ones send none.
	HeaderVersion = "Agent-Version"
	// Version 2 added kept output, Start's WaitOutput and KeepAwakeMs, raw bytes, and hard links and FIFOs in copies.
	Version = "2"

	// HeaderRaw asks for a process's output in frames with FlagRaw. An older agent ignores it.
	HeaderRaw = "Agent-Raw"
	// HeaderUser names the user that a call is for.
	HeaderUser = "Agent-User"
	// HeaderStream names a stream, so that it can be resumed.
	HeaderStream = "Agent-Stream"
	// HeaderReleases says that the client will release the stream if it loses interest, if the stream is larger than KeptAbove,
	// or if its last frame asks for that. In return the agent gives the stream up only when it has not heard of it for KeptFor.
	HeaderReleases = "Agent-Releases"
	// KeptFor is more than the five minutes for which our clients try to resume a stream, plus KeepEvery.
	KeptFor = 7 * time.Minute
	// KeepEvery is how often such a client calls Keep while it is too far behind to notice that its response has been cut.
	KeepEvery = time.Minute
	// HeaderPauses counts the E2B sandbox's pauses. A pause ends its handles, whose router cannot then release their streams.
	HeaderPauses = "Agent-Pauses"
	// HeaderSandbox has the id of the E2B sandbox, in each call that comes through E2B's API.
	HeaderSandbox = "Agent-Sandbox"
	// HeaderDownload names a download, so that the agent keeps a large file open, and the rest of it can be asked for.
	HeaderDownload = "Agent-Download"
	// KeptAbove is the size above which the agent keeps a file or a stream until it is released.
	KeptAbove = 256 << 10
	// HeaderInput names the input of a SendInput, so that ResendInput can tell whether it was taken.
	HeaderInput = "Agent-Input"
	// HeaderRemoval names a Remove, so that a repeat gets the first one's result and deletes nothing.
	HeaderRemoval = "Agent-Removal"
	// HeaderWrite names an upload of whole files, so that a repeat replaces none that the first has put in place.
	HeaderWrite = "Agent-Write"
	// HeaderTimeout limits a stream, and a process that it starts, in milliseconds.
	HeaderTimeout = "Connect-Timeout-Ms"
	// HeaderJobs is in each answer while a process that was started as a Job runs. The node then holds the actor awake.
	HeaderJobs = "Agent-Jobs"
	// AwaitJobs is the path of a GET that is answered once no such process runs.
	AwaitJobs = "/agent.Jobs/Await"
	// ResendInput is the path of a SendInput that is made again. An agent that cannot drop a repeat does not have it.
	ResendInput = "/agent.Input/Resend"
	// WriteInput is the path of a SendInput whose body is the input itself. Its query has pid, and again=true for a ResendInput.
	WriteInput = "/agent.Input/Write"
	// StreamType is the content type of a run of frames.
	StreamType = "application/connect+json"
)

// Code is one of Connect's error codes.
type Code string

// The codes that the agent uses.
const (
	InvalidArgument    Code = "invalid_argument"
	NotFound           Code = "not_found"
	AlreadyExists      Code = "already_exists"
	PermissionDenied   Code = "permission_denied"
	ResourceExhausted  Code = "resource_exhausted"
	FailedPrecondition Code = "failed_precondition"
	DeadlineExceeded   Code = "deadline_exceeded"
	Unauthenticated    Code = "unauthenticated"
	DataLoss           Code = "data_loss"
	Internal           Code = "internal"
)

// Status returns the HTTP status that goes with c.
func (c Code) Status() int {
	switch c {
	case InvalidArgument, FailedPrecondition:
		return http.StatusBadRequest
	case NotFound:
		return http.StatusNotFound
	case AlreadyExists:
		return http.StatusConflict
	case PermissionDenied:
		return http.StatusForbidden
	case ResourceExhausted:
		return http.StatusTooManyRequests
	case Unauthenticated:
		return http.StatusUnauthorized
	}
	return http.StatusInternalServerError
}

// CodeOf returns the code that goes with an HTTP status, for the calls that do not use Connect.
func CodeOf(status int) Code {
	for _, c := range []Code{InvalidArgument, NotFound, AlreadyExists, PermissionDenied, Unauthenticated} {
		if c.Status() == status {
			return c
		}
	}
	if status == http.StatusInsufficientStorage {
		return ResourceExhausted
	}
	return Internal
}

// Error is the agent's refusal of a call.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{code, fmt.Sprintf(format, args...)}
}

// FlagLast marks the last frame of a response, which holds a Last.
const FlagLast = 2

// Last ends a response. Unless More is set, it ends the stream too.
type Last struct {
	Error *Error `json:"error,omitempty"`
	More  bool   `json:"more,omitempty"`
	// Release asks a client that has sent HeaderReleases to release the stream.
	Release bool `json:"release,omitempty"`
}

// AppendFrame lays a message, given in pieces, out as:
//
//	flags    1 byte
//	length   4 bytes, big-endian
//	message  JSON
func AppendFrame(b []byte, flags byte, pieces ...[]byte) []byte {
	start := len(b)
	b = append(b, flags, 0, 0, 0, 0)
	for _, p := range pieces {
		b = append(b, p...)
	}
	binary.BigEndian.PutUint32(b[start+1:], uint32(len(b)-start-5))
	return b
}

// ReadFrame refuses a message of more than limit bytes, with an *Error. It returns io.EOF only between frames.
func ReadFrame(r io.Reader, limit int) (flags byte, message []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if int64(size) > int64(limit) {
		return 0, nil, Errorf(InvalidArgument, "a message has %d bytes, and the most is %d", size, limit)
	}
	message = make([]byte, size)
	if _, err = io.ReadFull(r, message); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return head[0], message, err
}
