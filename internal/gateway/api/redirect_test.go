package api

import (
	"net/url"
	"strings"
	"testing"
)

func TestWhichRedirectsLeadToTheAPI(t *testing.T) {
	from, _ := url.Parse("/v1/actors/me/http/a/b?q")
	c := redirectFilter{from: from, id: "me", bearer: true}
	for want, locations := range map[bool][]string{
		true: {
			"/v1/actors/you",
			"../../../you/http/sh",
			"../..",
			"../../fork",
			"/v1/actors/mex/http/",
			"http://0x7f.1:7420/v1/tokens",
			"//host/v1/tokens?x",
			"///host/v1/tokens",
			`/v1\tokens`,
			`\\host\v1\tokens`,
			"/v1/tok\tens",
			"/v1/%74okens",
			"/v1/%2e/tokens",
			"/v1/x/%2e%2e/tokens",
			"%2e%2e/%2e%2e/%2e%2e/you",
			`..\..\..\you`,
			"/v1/actors/you/http/..%2f..%2fme/http/",
			"http:../../../you",
			"HTTP:/v1/tokens",
			"/v1/actors/you/http/%zz",
			"/v1/tokens#%zz",
			"/metrics",
			"/sandboxes/you",
			"//host/v2/sandboxes",
			"/secrets/key",
		},
		false: {
			"",
			"/",
			"/login?next=/v1/actors",
			"c",
			"../c",
			"?page=2",
			"/v1/chat",
			"/docs/templates/a",
			"/v1/actors/me/http/v1/tokens",
			"https://example.com/a%2fb#%",
			"app:done",
		},
	} {
		for _, location := range locations {
			if c.leadsToAPI(location) != want {
				t.Errorf("%q: want %v", location, want)
			}
		}
	}
	s, _ := newServer(t)
	for pattern := range s.inputs {
		if _, at, _ := strings.Cut(pattern, " "); at != "" && !c.leadsToAPI(at) {
			t.Errorf("a guest can send its caller to %s", pattern)
		}
	}
}
