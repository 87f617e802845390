package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

// answerFilter returns the filter for the head of a guest's answer to r. Every such answer passes it, on every port and
// through both APIs, even one that upgrades its connection.
//
// Preconditions: r still has its credentials.
func answerFilter(r *http.Request, id actor.ID, entry e2b.Entry) e2b.Filter {
	redirects := redirectFilter{from: r.URL, id: string(id), e2bToken: e2b.HasToken(r), bearer: entry == e2b.OtherAPI, host: r.Host}
	if entry == e2b.OwnHost && !redirects.e2bToken && r.Header["Authorization"] == nil {
		redirects.ownHost = r.Host
	}
	return func(status int, h http.Header) {
		redirects.clean(status, h)
		if entry == e2b.Agent {
			// The SDK would follow a redirect, from inside the user's own network.
			h.Del("Location")
			h.Del("Refresh")
		}
		// A browser cannot be sent to Torpor's own API, which takes a token only in a header.
		if entry != e2b.OtherAPI {
			guardBrowser(h, entry == e2b.OwnHost)
		}
	}
}

// guardBrowser keeps a guest's answer from doing anything, in a browser, to the router's origin or to another E2B
// sandbox's. own says that the origin is the E2B sandbox's own.
func guardBrowser(h http.Header, own bool) {
	h["Set-Cookie"] = slices.DeleteFunc(h["Set-Cookie"], func(line string) bool {
		_, attributes, _ := strings.Cut(strings.ToLower(line), ";")
		return !own || strings.Contains(attributes, "domain")
	})
	h.Del("Clear-Site-Data") // This header would clear the cookies of the whole site.
	if own {
		return
	}
	for _, name := range []string{"Strict-Transport-Security", "Alt-Svc", "Service-Worker-Allowed", "Nel", "Report-To"} {
		h.Del(name)
	}
	h.Add("Content-Security-Policy", "sandbox")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-store") // Otherwise the answer could stand in for the router's own page at that path.
}
