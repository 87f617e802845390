package actor

import (
	"errors"
	"fmt"
)

// Code is an error code of the HTTP API.
type Code string

// docs/api.md says what each code promises about delivery.
const (
	NotDelivered    Code = "not_delivered"
	Overloaded      Code = "overloaded"
	Unconfirmed     Code = "unconfirmed"
	Interrupted     Code = "interrupted"
	RolledBack      Code = "rolled_back"
	AlreadyRan      Code = "already_ran"
	StateLost       Code = "state_lost"
	KeyReused       Code = "key_reused"
	BadRequest      Code = "bad_request"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	TooLarge        Code = "too_large"
	Conflict        Code = "conflict"
	OverQuota       Code = "over_quota"
	PortClosed      Code = "port_closed"
)

// Error is an error that a client sees. Detail says what was wrong and how to mend it.
type Error struct {
	Code   Code
	Detail string
	// NeedsReboot is set if the actor's memory cannot be restored or run, so that to try again is of no use.
	NeedsReboot bool
	// InPart is set with RolledBack if the guest may have done some or all of the request.
	InPart bool
	// AsleepAt is set if a stream that can be resumed has ended because its actor went to sleep.
	AsleepAt *Position
}

func (e *Error) Error() string { return e.Detail }

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code of the Error in err's chain, or "".
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// AsleepAt returns the AsleepAt of the Error in err's chain, and whether there is one.
func AsleepAt(err error) (Position, bool) {
	if e, ok := errors.AsType[*Error](err); ok && e.AsleepAt != nil {
		return *e.AsleepAt, true
	}
	return Position{}, false
}

var (
	// ErrFenced means that the actor's record has moved on, or is gone.
	ErrFenced = errors.New("the incarnation has been fenced")
	// ErrDeleted is ErrFenced for an actor that is known to have been deleted.
	ErrDeleted = fmt.Errorf("%w: the actor has been deleted", ErrFenced)
	// ErrExited means that the guest's first process ended.
	ErrExited = errors.New("the guest exited")
	// ErrOutOfMemory means that the guest ran out of memory, and no process but pid 1 could be killed for it.
	ErrOutOfMemory = errors.New("the guest ran out of memory")
	// ErrDamaged means that no copy of some stored bytes passes its checksum, or that none exists.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrChangesDamaged comes with ErrDamaged if the bytes are changes that no checkpoint has, and so no copy can come back.
	ErrChangesDamaged = errors.New("unsaved changes are lost")
	// ErrSaveRefused means that a sandbox would not save its guest's memory. The guest's files can still be saved.
	ErrSaveRefused = errors.New("the sandbox refused")
	// ErrPackNotFound means that every place that could hold a pack says that it does not.
	ErrPackNotFound = errors.New("pack not found")
	// ErrColdPackGone means that the cold tier answers, and says that it lacks a pack. That may pass, so it is no ErrDamaged.
	ErrColdPackGone = errors.New("a pack of the actor's is gone from the cold tier, which had its only copy: " +
		"put that back in its bucket, and see `torpor store check`")
)

// IsInPart reports whether err is an Error with InPart.
func IsInPart(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.InPart
}
