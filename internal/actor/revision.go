package actor

import (
	"fmt"
	"strings"
)

// Revision is how far the cluster had come when a router gave an answer. A client sends back the last that it has had,
// and need not understand it. The zero value is that of a client which has had no answer yet.
type Revision struct {
	// Generation and Number are the registry's generation, and the highest of its revisions that the router had seen.
	Generation uint64
	Number     int64
	// Start is the random name of the router's start, and Stored a revision up to which the store's catalog had come since.
	// A cluster that lacks either has been put back. Both are zero until the catalog has that start.
	Start  uint64
	Stored int64
	// Further is a later revision that the catalog had too, or zero. Unlike Stored, it is not that of one of the start's heartbeats.
	Further int64
}

// NoRevision is the text of the zero Revision.
const NoRevision = "0"

const revisionFormat = "%d.%d.%x.%d.%d"

// String leaves Further out if it is zero.
func (r Revision) String() string {
	return strings.TrimSuffix(fmt.Sprintf(revisionFormat, r.Generation, r.Number, r.Start, r.Stored, r.Further), ".0")
}

// ParseRevision reads NoRevision, or what String wrote.
func ParseRevision(text string) (r Revision, ok bool) {
	if text == NoRevision {
		return Revision{}, true
	}
	_, err := fmt.Sscanf(text+".0", revisionFormat, &r.Generation, &r.Number, &r.Start, &r.Stored, &r.Further)
	return r, err == nil && r.String() == text
}
