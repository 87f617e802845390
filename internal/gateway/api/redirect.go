package api

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// redirectFilter finds the redirects by which a guest could send its caller to either API, or into another E2B sandbox.
// Most HTTP libraries would follow one with the same method, body and token, and so delete or command another actor.
type redirectFilter struct {
	// from is the URL of the request, against which a relative location is resolved.
	from *url.URL
	// id is the actor that answers. It may redirect to its own paths.
	id string
	// e2bToken is set if the request had a token in one of E2B's headers. Only then are E2B's paths of use to the guest,
	// and they are too common to be refused always. Clients also take those headers to any other host, unlike Authorization.
	e2bToken bool
	// bearer is set if the request came through Torpor's own API. Its token is then good for E2B's calls that take an API key.
	bearer bool
	// host is the one that the request came to.
	host string
}

// clean drops such a redirect from an answer's headers. Clients differ in what they make of several, and some join them.
func (c redirectFilter) clean(status int, h http.Header) {
	if to := h["Location"]; status/100 == 3 && (len(to) > 1 || slices.ContainsFunc(to, c.leadsToAPI)) {
		h.Del("Location")
	}
	if to := h["Refresh"]; len(to) > 1 || len(to) == 1 && c.leadsToAPI(targetOfRefresh(to[0])) {
		h.Del("Refresh")
	}
}

// targetOfRefresh returns the URL in a Refresh header, as a browser finds it.
func targetOfRefresh(value string) string {
	target := value[len(refreshDelay.FindString(value)):]
	if target != "" && (target[0] == '"' || target[0] == '\'') {
		target, _, _ = strings.Cut(target[1:], target[:1])
	}
	return strings.TrimSpace(target)
}

var (
	// apiPath matches the API's paths on any host, since a router has many names. It is not anchored at /v1, because
	// browsers read ///host/v1 as a host and a path.
	apiPath = regexp.MustCompile(
		`/v1/(actors|templates|builds|build-cache|tokens|tenants|webhook|secrets|nodes|members|upgrade/finish|overview|revision)(/|$)` +
			`|^/metrics$|/debug/pprof`)
	// e2bPath matches the paths of E2B's API, and of the calls into an E2B sandbox.
	e2bPath = regexp.MustCompile(`/(sandboxes|snapshots|templates|secrets)(/|$)|/files$|/init$|/(process|filesystem|agent)\.[A-Z]\w+/`)
	// refreshDelay matches what comes before the URL in a Refresh header.
	refreshDelay = regexp.MustCompile(`(?i)^[\s0-9.]*[;,]?\s*(url\s*=\s*)?`)
	// extraSlashes matches the start of a URL in which browsers find a host after more than two slashes.
	extraSlashes = regexp.MustCompile(`(?i)^(https?:)?/{3,}`)
	// browserSpelling changes a URL as browsers and fetch do before they parse it.
	browserSpelling = strings.NewReplacer(`\`, "/", "\t", "")
)

// leadsToAPI reports whether a client could take location for a call of the API, or take a token to another host.
// If clients might differ, it says yes.
func (c redirectFilter) leadsToAPI(location string) bool {
	location, _, _ = strings.Cut(location, "#")
	inBrowser := browserSpelling.Replace(location)
	for _, text := range []string{location, inBrowser, extraSlashes.ReplaceAllString(inBrowser, "$1//")} {
		to, err := c.from.Parse(text)
		if err != nil {
			return true
		}
		schemeWithoutHost := strings.HasPrefix(to.Scheme, "http") && to.Host == ""
		if schemeWithoutHost || strings.Contains(to.Path, "/..") {
			return true
		}
		if c.e2bToken && to.Host != "" && !strings.EqualFold(to.Host, c.host) {
			return true
		}
		// Clients turn some letters that are not ASCII into ones that are.
		foreignLetters := strings.ContainsFunc(to.Host, func(r rune) bool { return r > unicode.MaxASCII })
		if sandbox := e2b.SandboxAt(strings.ToLower(to.Host)); foreignLetters || sandbox != "" && string(sandbox) != c.id {
			return true
		}
		ownPath := strings.HasPrefix(to.EscapedPath(), "/v1/actors/"+c.id+"/http/")
		at := path.Clean(to.Path)
		if !ownPath && (apiPath.MatchString(at) || c.e2bToken && e2bPath.MatchString(at) || c.bearer && e2b.TakesAPIKey(at)) {
			return true
		}
	}
	return false
}
