package peer

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Version names the protocol between nodes. Two nodes exchange calls only if their versions are equal.
//
// A release keeps the version of the one before, so that an upgrade can roll. It may add fields, calls and constants. It uses those
// that an older node must heed only once the cluster's format has been raised: see actor.RequireFormat.
// Only a change to an existing field needs a new version, and then every node must stop. TestMessagesMatchTheirVersion notices that.
//
// The version is the first part of each call's path, as in /v1/serve. With a header instead, a node
// that has no version would ignore it and accept the call. With a path, that node answers 404.
const Version = actor.Protocol

const (
	// headerVersion carries the version of a node that refuses a call.
	headerVersion = "Torpor-Protocol"
	// warnInterval is the least time between two warnings about callers of another version. It is a judgement.
	warnInterval = time.Minute
)

// VersionError means that a node has refused a call, because it speaks another version of the protocol.
// The node has not decoded the call, so the error wraps ErrUnsent.
type VersionError struct {
	// Other is the other node's version. It is empty if that node has none.
	Other string
}

func (e *VersionError) Error() string {
	other := "no version"
	if e.Other != "" {
		other = "version " + e.Other
	}
	return fmt.Sprintf("it speaks %s of the protocol between nodes, and this node speaks version %s: "+
		"stop every node, and start them all from the same release of Torpor", other, Version)
}

// Unwrap returns ErrUnsent.
func (e *VersionError) Unwrap() error { return ErrUnsent }

// pathOf returns the URL path of a call in this version.
func pathOf(method string) string { return "/" + Version + "/" + method }

// versionErrorOf returns the VersionError that a response stands for, or nil if it is no such refusal.
func versionErrorOf(resp *http.Response) error {
	other := resp.Header.Get(headerVersion)
	if resp.StatusCode != http.StatusNotFound || other == Version {
		return nil
	}
	return &VersionError{Other: other}
}

// refuser answers every call whose path this version does not have. It never reads the call's body.
// Its answer, a 404 with headerVersion, must be the same in all versions.
type refuser struct {
	log *slog.Logger

	mu       sync.Mutex
	warnedAt time.Time
}

func (f *refuser) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	version, _, found := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if !found {
		version = ""
	}
	if version != Version && f.mayWarn() {
		f.log.Warn("refused a call from a node of another version", "from", r.RemoteAddr, "error", &VersionError{Other: version})
	}
	w.Header().Set(headerVersion, Version)
	w.WriteHeader(http.StatusNotFound)
}

// mayWarn returns true at most once in each warnInterval.
func (f *refuser) mayWarn() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.warnedAt) < warnInterval {
		return false
	}
	f.warnedAt = time.Now()
	return true
}
