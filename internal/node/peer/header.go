package peer

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode"

	"github.com/torpor-dev/torpor/internal/actor"
)

// hopByHop lists the headers that belong to one connection.
var hopByHop = []string{"Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization",
	"Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Upgrade"}

// NameAsSeen shows a header's name as some servers see it. WSGI cannot tell an underscore from a hyphen, nor PHP a dot,
// and some CGI servers take all punctuation for the same.
func NameAsSeen(name string) string {
	return http.CanonicalHeaderKey(strings.Map(hyphenForPunctuation, name))
}

func hyphenForPunctuation(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return r
	}
	return '-'
}

// Scrub removes the headers that may not pass between a client and a guest:
// those that belong to one connection, and those that are the runtime's to set.
// A protocol upgrade is kept. h is of this request, or of its answer. A preview keeps all that is not named for Torpor.
func (r *Request) Scrub(h http.Header) {
	var upgrade string
	for _, line := range h["Connection"] {
		for name := range strings.SplitSeq(line, ",") {
			name = strings.TrimSpace(name)
			if strings.EqualFold(name, "upgrade") && upgrade == "" {
				upgrade = h.Get("Upgrade")
			}
			h.Del(name)
		}
	}
	for _, name := range hopByHop {
		delete(h, name)
	}
	for name := range h {
		seenAs := NameAsSeen(name)
		if strings.HasPrefix(seenAs, "Torpor-") || !r.Preview && (seenAs == HeaderKey || seenAs == HeaderTiming) {
			delete(h, name)
		}
	}
	if upgrade != "" {
		h.Set("Connection", "Upgrade")
		h.Set("Upgrade", upgrade)
	}
}

// SetNumber sets a header to a decimal number.
func SetNumber[N ~uint64 | ~int](h http.Header, name string, n N) {
	h.Set(name, strconv.FormatUint(uint64(n), 10))
}

// Checkpointed returns the answer to a pause that has left the actor at rec.
func Checkpointed(rec actor.Record) Event {
	e := describeCheckpoint(rec, rec.Head.Epoch)
	e.CommitRevision = rec.CommitRevision
	return e
}

// Resumed returns the answer to a resume. A wake does not wait for the store's catalog, so
// the answer names the newest checkpoint that the catalog is known to have.
func Resumed(rec actor.Record, catalogMark int64) Event {
	return describeCheckpoint(rec, rec.Complete(catalogMark))
}

func describeCheckpoint(rec actor.Record, checkpoint actor.Epoch) Event {
	h := http.Header{"Content-Type": {"application/json"}}
	SetNumber(h, HeaderEpoch, rec.Epoch)
	SetNumber(h, HeaderCheckpoint, checkpoint)
	SetNumber(h, HeaderRollbacks, rec.Rollbacks)
	if rec.LastNode != "" {
		h.Set(HeaderNode, rec.LastNode)
	}
	return Event{Stage: Begun, Status: http.StatusOK, Header: h, Body: fmt.Appendf(nil, "{\"checkpoint\":%d}\n", checkpoint)}
}
