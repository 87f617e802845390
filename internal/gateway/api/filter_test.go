package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/gateway/e2b"
)

func TestWhatTheFilterDropsAtEachEntry(t *testing.T) {
	const me, you = "aaaaaaaaaaaaaaaaaaaa", "bbbbbbbbbbbbbbbbbbbb"
	const own = "8080-" + me + ".localhost"
	for _, c := range []struct {
		entry      e2b.Entry
		credential string
		status     int
		line       string
		kept       bool
	}{
		{e2b.OtherAPI, "Authorization", 307, "Location: /a|b/../v1/actors/you", false},
		{e2b.OtherAPI, "Authorization", 307, "Location: http://49983-" + you + ".localhost/files", false},
		{e2b.OtherAPI, "Authorization", 307, "Location: HTTP:///80-" + strings.ToUpper(you) + ".localhost/", false},
		{e2b.OtherAPI, "Authorization", 307, "Location: //\uff180-" + you + ".localhost/", false},
		{e2b.OtherAPI, "Authorization", 307, "Location: https://example.com/files", true},
		{e2b.OtherAPI, "Authorization", 201, "Location: /v1/actors/you", true},
		{e2b.OtherAPI, "Authorization", 200, "Set-Cookie: a=b", true},
		{e2b.OtherAPI, "X-Api-Key", 307, "Location: /sandboxes/" + you, false},
		{e2b.SharedHost, "X-Api-Key", 307, "Location: /v2/sandboxes", false},
		{e2b.SharedHost, "X-Api-Key", 302, "Location: https://example.com/", false},
		{e2b.SharedHost, "X-Api-Key", 302, "Location: ///example.com/", false},
		{e2b.OwnHost, "X-Api-Key", 302, "Location: http://" + own + ":81/", false},
		{e2b.OwnHost, "X-Access-Token", 302, "Location: //example.com/", false},
		{e2b.OwnHost, "X-Api-Key", 302, "Location: /login", true},
		{e2b.OwnHost, "", 302, "Location: https://example.com/", true},
		{e2b.SharedHost, "", 200, "Refresh: 0; URL='/v1/actors/you'", false},
		{e2b.SharedHost, "", 200, "Refresh: 5", true},
		{e2b.SharedHost, "", 101, "Set-Cookie: a=b", false},
		{e2b.OwnHost, "Authorization", 307, "Location: /v1/actors/you", false},
		{e2b.OwnHost, "X-Access-Token", 307, "Location: http://127.0.0.1/process.Process/Start", false},
		{e2b.OwnHost, "X-Access-Token", 307, "Location: http://" + own + "/login", true},
		{e2b.OwnHost, "", 307, "Location: http://127.0.0.1/v1/actors/you", true},
		{e2b.OwnHost, "", 307, "Location: /metrics", true},
		{e2b.OwnHost, "", 200, "Set-Cookie: a=b", true},
		{e2b.OwnHost, "", 101, "Set-Cookie: a=b; Domain=localhost", false},
		{e2b.Agent, "X-Access-Token", 307, "Location: https://example.com/", false},
		{e2b.Agent, "", 200, "Refresh: 0; url=https://example.com/", false},
	} {
		r := httptest.NewRequest(http.MethodDelete, "/page", nil)
		r.Host = own
		r.Header.Set(c.credential, "token")
		name, values, _ := strings.Cut(c.line, ": ")
		got := answerFilter(r, me, c.entry).Apply(c.status, http.Header{name: strings.Split(values, "|")})
		if kept := len(got[name]) > 0; kept != c.kept {
			t.Errorf("%+v: kept is %v", c, kept)
		}
	}
}
