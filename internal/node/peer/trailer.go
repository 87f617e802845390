package peer

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// ScrubTrailer returns the fields of a trailer that may pass between a client and a guest, or nil if there are none.
// It leaves out what Scrub does, and the fields that mean something only before a body.
func (r *Request) ScrubTrailer(trailer http.Header) http.Header {
	passed := r.passingFields(trailer)
	maps.DeleteFunc(passed, func(_ string, values []string) bool { return len(values) == 0 }) // These were only announced.
	if len(passed) == 0 {
		return nil
	}
	return passed
}

// AnnounceTrailer names in a header the fields that its trailer is to have, as far as they may pass.
func (r *Request) AnnounceTrailer(h, trailer http.Header) {
	if names := slices.Sorted(maps.Keys(r.passingFields(trailer))); len(names) > 0 {
		h.Set("Trailer", strings.Join(names, ", "))
	}
}

func (r *Request) passingFields(trailer http.Header) http.Header {
	passed := trailer.Clone()
	maps.DeleteFunc(passed, func(name string, _ []string) bool {
		return !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidTrailerHeader(name)
	})
	r.Scrub(passed)
	return passed
}
