package api

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// redirectFilter keeps a guest from redirecting its caller to the API, by dropping such a Location header. Most HTTP
// libraries would follow it with the same method, body and token, and so delete or command another actor.
type redirectFilter struct {
	http.ResponseWriter
	// from is the URL of the request, against which a relative location is resolved.
	from *url.URL
	// id is the actor that answers. It may redirect to its own paths.
	id string
}

func (c redirectFilter) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c redirectFilter) WriteHeader(status int) {
	if h := c.Header(); status/100 == 3 && slices.ContainsFunc(h["Location"], c.leadsToAPI) {
		h.Del("Location")
	}
	c.ResponseWriter.WriteHeader(status)
}

var (
	// apiPath matches the API's paths on any host, since a router has many names. It is not anchored at /v1, because
	// browsers read ///host/v1 as a host and a path.
	apiPath = regexp.MustCompile(`/v1/(actors|templates|builds|tokens|secrets|nodes|members|overview)(/|$)|^/metrics$|/debug/pprof`)
	// browserSpelling changes a URL as browsers and fetch do before they parse it.
	browserSpelling = strings.NewReplacer(`\`, "/", "\t", "")
)

// leadsToAPI reports whether a client could take location for a call of the API. If clients might differ, it says yes.
func (c redirectFilter) leadsToAPI(location string) bool {
	location, _, _ = strings.Cut(location, "#")
	for _, text := range []string{location, browserSpelling.Replace(location)} {
		to, err := c.from.Parse(text)
		if err != nil {
			return true
		}
		schemeWithoutHost := strings.HasPrefix(to.Scheme, "http") && to.Host == ""
		if schemeWithoutHost || strings.Contains(to.Path, "/..") {
			return true
		}
		ownPath := strings.HasPrefix(to.EscapedPath(), "/v1/actors/"+c.id+"/http/")
		if !ownPath && apiPath.MatchString(path.Clean(to.Path)) {
			return true
		}
	}
	return false
}
