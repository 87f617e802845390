package api

import (
	"maps"
	"net/http"
	"strings"

	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// filterTrailer applies to a guest's trailer the filter that its header has passed, since a proxy may join the two.
// What the filter adds belongs only in the header.
func filterTrailer(filter e2b.Filter, status int, trailer http.Header) http.Header {
	filtered := filter.Apply(status, trailer)
	maps.DeleteFunc(filtered, func(name string, _ []string) bool { return trailer[name] == nil })
	return filtered
}

// setTrailer has an answer end with a trailer.
func setTrailer(w http.ResponseWriter, trailer http.Header) {
	for name, values := range trailer {
		w.Header()[http.TrailerPrefix+name] = values
	}
}

// forgetAnnounced follows the writing of a header.
// net/http would send again, as a trailer, each field that the header both has and announces.
func forgetAnnounced(w http.ResponseWriter) {
	for name := range strings.SplitSeq(w.Header().Get("Trailer"), ", ") {
		w.Header().Del(name)
	}
}
