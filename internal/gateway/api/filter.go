package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// answerFilter returns the filter for the head of a guest's answer to r. Every such answer passes it, on every port and
// through both APIs, even one that upgrades its connection.
//
// Preconditions: r still has its tokens.
func answerFilter(r *http.Request, id actor.ID, entry e2b.Entry) e2b.Filter {
	redirects := redirectFilter{from: r.URL, id: string(id), e2bToken: e2b.HasToken(r), bearer: entry == e2b.OtherAPI, host: r.Host}
	if entry == e2b.OwnHost && !redirects.e2bToken && r.Header["Authorization"] == nil {
		// The caller has no token that a redirect could misuse.
		return func(_ int, h http.Header) { guardSite(h, r.Host) }
	}
	return func(status int, h http.Header) {
		redirects.clean(status, h)
		if entry == e2b.Agent {
			// The SDK would follow a redirect, from inside the user's own network.
			h.Del("Location")
			h.Del("Refresh")
		}
		// A browser cannot be sent to Torpor's own API, which takes a token only in a header.
		if entry == e2b.OwnHost {
			guardSite(h, r.Host)
		} else if entry != e2b.OtherAPI {
			guardOrigin(h)
		}
	}
}

// guardSite keeps an answer under a guest's own host name from setting or clearing, in a browser, the cookies of any other.
func guardSite(h http.Header, host string) {
	name := (&url.URL{Host: host}).Hostname()
	h["Set-Cookie"] = slices.DeleteFunc(h["Set-Cookie"], func(line string) bool {
		return slices.ContainsFunc(strings.Split(line, ";")[1:], func(attribute string) bool {
			key, domain, _ := strings.Cut(attribute, "=")
			domain = strings.TrimPrefix(strings.Trim(domain, " \t"), ".")
			return strings.EqualFold(strings.TrimSpace(key), "Domain") && domain != "" && !strings.EqualFold(domain, name)
		})
	})
	asked := strings.Join(h["Clear-Site-Data"], ",")
	h.Del("Clear-Site-Data")
	for _, kind := range []string{`"cache"`, `"storage"`, `"executionContexts"`} { // A browser clears "cookies" for the whole site.
		if strings.Contains(asked, kind) || strings.Contains(asked, `"*"`) {
			h.Add("Clear-Site-Data", kind)
		}
	}
}

// guardOrigin keeps an answer under the router's own host name from doing anything, in a browser, to that origin.
func guardOrigin(h http.Header) {
	h.Del("Set-Cookie")
	h.Del("Clear-Site-Data")
	for _, name := range []string{"Strict-Transport-Security", "Alt-Svc", "Service-Worker-Allowed", "Nel", "Report-To"} {
		h.Del(name)
	}
	h.Add("Content-Security-Policy", "sandbox")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store") // Otherwise the answer could stand in for the router's own page at that path.
}
