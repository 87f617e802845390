package api

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// confined keeps a guest from redirecting its caller to the API. Most HTTP libraries would
// follow, with the same method, body and token, and so delete or command another actor.
type confined struct {
	http.ResponseWriter
	from *url.URL
	id   string
}

func (c confined) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c confined) WriteHeader(status int) {
	if h := c.Header(); status/100 == 3 && slices.ContainsFunc(h["Location"], c.leadsToAPI) {
		h.Del("Location")
	}
	c.ResponseWriter.WriteHeader(status)
}

var (
	// apiPath goes by no host, since a router has many names. Browsers read ///host/v1 as a host and a path.
	apiPath = regexp.MustCompile(`/v1/(actors|templates|builds|tokens|nodes|members|overview)(/|$)|^/metrics$|/debug/pprof`)
	// asBrowsersDo is how they, and fetch, read a URL.
	asBrowsersDo = strings.NewReplacer(`\`, "/", "\t", "")
)

// leadsToAPI says yes if clients might differ.
func (c confined) leadsToAPI(location string) bool {
	location, _, _ = strings.Cut(location, "#")
	for _, text := range []string{location, asBrowsersDo.Replace(location)} {
		to, err := c.from.Parse(text)
		if err != nil || strings.HasPrefix(to.Scheme, "http") && to.Host == "" || strings.Contains(to.Path, "/..") {
			return true
		}
		if !strings.HasPrefix(to.EscapedPath(), "/v1/actors/"+c.id+"/http/") && apiPath.MatchString(path.Clean(to.Path)) {
			return true
		}
	}
	return false
}
