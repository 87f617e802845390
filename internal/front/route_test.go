package front

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

const (
	sandbox = "team-b-abcdefghijklmnopqrst"
	preview = "3000-" + sandbox + ".example.com"
	noWait  = "0s"
)

func TestACallGoesToTheCellOfItsTokenOrItsSandbox(t *testing.T) {
	t.Parallel()
	a, b := newCell(t, "a", "acme", "team-a"), newCell(t, "b", "other", "team-b")
	f := start(t, a, b)
	own := b.tokenOf("team-b")
	for name, c := range map[string]struct {
		call, token string
		header      []string
		want        string
	}{
		"a tenant's token":       {"GET /v1/actors", a.tokenOf("team-a"), nil, "a"},
		"another's actor":        {"GET /v1/actors/team-b-x/http/", a.tokenOf("acme"), nil, "a"},
		"an API key beside it":   {"GET /v1/actors", a.tokenOf("acme"), []string{"X-Api-Key", own}, "a"},
		"an adopted prefix":      {"GET /v1/actors", unsigned(token.Grant{Scope: token.ScopePrefix, Name: "team-b-"}), nil, "b"},
		"an API key":             {"POST /sandboxes", "", []string{"X-Api-Key", "e2b_" + own}, "b"},
		"a key in hexadecimal":   {"POST /sandboxes", "", []string{"X-Api-Key", "e2b_" + hex.EncodeToString([]byte(own))}, "b"},
		"an access token":        {"GET /files", "", []string{"X-Access-Token", own + "~3"}, "b"},
		"a preview":              {"GET /healthz", "", []string{"Host", preview}, "b"},
		"a preview by a long id": {"GET /", "", []string{"Host", "80-" + sandbox + "-abcdefghijk.example.com"}, "b"},
		"a guest's own password": {"GET /", "me@example.com", []string{"Host", preview}, "b"},
		"a port by headers":      {"GET /", "", []string{"E2b-Sandbox-Id", sandbox, "E2b-Sandbox-Port", "80"}, "b"},
		"a signed URL":           {"GET /files?signature=x&sandbox=" + sandbox, "", nil, "b"},
		"a named cell":           {"GET /v1/nodes", b.admin(), nil, "b"},
	} {
		if got := f.do(c.call, c.token, c.header...); got.text != c.want {
			t.Errorf("%s got %d %q, and not the answer of %s", name, got.StatusCode, got.text, c.want)
		}
	}
	for _, r := range append(a.received(), b.received()...) {
		if bearer := r.Header.Get("Authorization"); strings.Contains(bearer, "reader") || strings.HasSuffix(bearer, "@b") {
			t.Errorf("%s came with %q", r.URL, bearer)
		}
	}
}

func TestACallThatNamesNoCellIsToldHowTo(t *testing.T) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	f := start(t, a, newCell(t, "b"))
	calls := []string{"GET /v1/actors", "GET /v1/tenants", "PUT /v1/tenants/new", "PATCH /v1/templates/base", "GET /v2/sandboxes"}
	for _, admins := range []string{"admin-of-a", unsigned(token.Grant{Scope: token.ScopeAdmin})} {
		for _, call := range calls {
			f.expect(f.do(call, admins), 400, "TOKEN@a")
		}
	}
	f.expect(f.do("GET /v1/nodes", "admin-of-a@c"), 400, "this front has a and b")
	f.expect(f.do("GET /", "", "Host", preview), 400, "no tenant owns")
	f.expect(f.do("GET /files?signature=x", ""), 400, "sandbox=ID")
	f.expect(f.do("GET /v1/actors", ""), 401, "unauthenticated")
	f.expect(f.do("GET /v1/actors", a.tokenOf("gone")), 401, "unauthenticated")
	if len(a.received()) > 0 || a.has("new") {
		t.Fatal("a refused call reached a cell")
	}
}

func TestAPreviewsGuestGetsNoTokenOfAnotherCell(t *testing.T) {
	t.Parallel()
	a, b := newCell(t, "a", "acme"), newCell(t, "b", "team-b")
	f := start(t, a, b)
	foreign := a.tokenOf("acme")
	inHex := "e2b_" + hex.EncodeToString([]byte(foreign))
	f.expect(f.do("GET /", foreign, "Host", preview, "X-Api-Key", inHex, "X-Access-Token", "own"), 200, "b")
	f.expect(f.do("GET /", a.admin(), "Host", preview, "X-Access-Token", "own"), 200, "b")
	for _, g := range []token.Grant{{Scope: token.ScopeAdmin}, {Scope: token.ScopeRead}, {Scope: token.ScopePrefix, Name: "other-"}} {
		f.expect(f.do("GET /", unsigned(g), "Host", preview, "X-Access-Token", "own"), 200, "b")
	}
	for _, r := range b.received() {
		if r.Header["Authorization"] != nil || r.Header["X-Api-Key"] != nil || r.Header.Get("X-Access-Token") != "own" {
			t.Error("the cell got", r.Header)
		}
	}

	f.expect(f.do("GET /", unsigned(token.Grant{Scope: token.ScopeAdmin}), "Host", preview, "X-Api-Key", b.admin()), 200, "b")
	all := b.received()
	if got := all[len(all)-1].Header; got["Authorization"] != nil || got["X-Api-Key"] == nil {
		t.Error("beside a token that names it, the cell got", got)
	}
}

func TestAPreviewKeepsATokenOfNoTenantThatIsForItsCell(t *testing.T) {
	t.Parallel()
	b := newCell(t, "b", "team-b")
	f := start(t, newCell(t, "a", "acme"), b)
	admin, adopted := unsigned(token.Grant{Scope: token.ScopeAdmin}), unsigned(token.Grant{Scope: token.ScopePrefix, Name: "team-b-"})
	for sent, want := range map[string]string{admin + "@b": admin, adopted: adopted} {
		f.expect(f.do("GET /", sent, "Host", preview), 200, "b")
		all := b.received()
		if got := all[len(all)-1].Header.Get("Authorization"); got != "Bearer "+want {
			t.Errorf("for %s the cell got %q", sent, got)
		}
	}
}

func TestACellThatIsNotHeardMakesNoTokenBadAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*fakeCell){
		"frozen":                    func(c *fakeCell) { c.freeze() },
		"dead":                      func(c *fakeCell) { c.routers[0].kill() },
		"without its registry":      func(c *fakeCell) { c.listError = actor.NotDelivered },
		"the front's token revoked": func(c *fakeCell) { c.listError = actor.Unauthenticated },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := newCell(t, "a", "acme"), newCell(t, "b", "team-b")
			fail(b)
			f := start(t, b, a)
			// These would be refused if they waited for b, which never answers.
			f.expect(f.do("GET /v1/actors", a.tokenOf("acme")), 200, "a")
			a.with(func() { a.tenants["new"] = a.idOf("new") })
			f.expect(f.do("GET /", "", "Host", "80-new-abcdefghijklmnopqrst.example.com"), 200, "a")

			f.expect(f.do("GET /v1/actors", b.tokenOf("team-b"), "Torpor-Wait", noWait), 503, "not_delivered")
			f.expect(f.do("GET /", "", "Host", preview, "Torpor-Wait", noWait), 429, "no list of tenants has come from b")
			// The SDK would take the status 429 or 503 of a command for a sandbox that is not found.
			command := []string{"E2b-Sandbox-Id", sandbox, "Content-Type", "application/connect+json", "Torpor-Wait", noWait}
			f.expect(f.do("POST /process.Process/Start", "", command...), 200, "resource_exhausted")
			f.expect(f.do("PUT /v1/tenants/newer", a.admin(), "Torpor-Wait", noWait), 503, "not_delivered")
			if a.has("newer") {
				t.Fatal("a tenant was created without the word of b")
			}
		})
	}
}

func TestACallWaitsForItsCellWithinItsOwnWait(t *testing.T) {
	t.Parallel()
	a := newCell(t, "a", "acme")
	thaw := a.freeze()
	f := start(t, a)
	c := f.connect(a.tokenOf("acme"))
	c.send("GET /v1/actors HTTP/1.1", "\r\n")
	f.expect(f.do("GET /v1/actors", c.token, "Torpor-Wait", "2s"), 503, "not_delivered")
	thaw()
	if got := c.body(c.answer()); got != "a" {
		t.Fatal("the call got", got)
	}
	if left, err := time.ParseDuration(a.received()[0].Header.Get("Torpor-Wait")); err != nil || left >= patience {
		t.Fatal("the cell was left a wait of", left, err)
	}
}

func TestATenantThatMovesIsFoundByItsTokens(t *testing.T) {
	t.Parallel()
	a, b := newCell(t, "a", "team-b"), newCell(t, "b")
	f := start(t, a, b)
	f.expect(f.do("GET /", "", "Host", preview), 200, "a")
	b.with(func() { b.tenants["team-b"] = b.idOf("team-b") })
	f.expect(f.do("GET /v1/actors", b.tokenOf("team-b")), 200, "b")
	f.expect(f.do("GET /v1/actors", a.tokenOf("team-b")), 200, "a")
	f.expect(f.do("GET /files", "", "E2b-Sandbox-Id", sandbox, "X-Access-Token", a.tokenOf("team-b")), 200, "a")
	f.expect(f.do("GET /", "", "Host", preview), 429, "is in the cells a and b")
	a.with(func() { clear(a.tenants) })
	f.expect(f.do("GET /", "", "Host", preview), 200, "b")
	f.expect(f.do("GET /v1/actors", a.tokenOf("team-b")), 401, "unauthenticated")
}

func TestNoTenantIsCreatedOverTheNamesOfAnotherCells(t *testing.T) {
	t.Parallel()
	a, b := newCell(t, "a"), newCell(t, "b", "acme", "team-b")
	a.beforeCreating = func() { t.Error("a creation was passed on") }
	f := start(t, a, b)
	for _, name := range []string{"acme", "acme-labs", "team", "team-b-c"} {
		f.expect(f.do("PUT /v1/tenants/"+name, a.admin()), 409, "a tenant in b")
	}
	// A stranger learns nothing of the names that are taken.
	f.expect(f.do("PUT /v1/tenants/acme", "wrong@a"), 401, "only an admin")
	a.with(func() { a.beforeCreating = nil })
	for _, name := range []string{"acm", "acmex", "team-a", "team-bc"} {
		f.expect(f.do("PUT /v1/tenants/"+name, a.admin()), 201, "")
		f.expect(f.do("PUT /v1/tenants/"+name, a.admin()), 200, "")
		f.expect(f.do("GET /v1/actors", a.tokenOf(name)), 200, "a")
	}
}

func TestTwoFrontsThatCreateOneTenantAtOnceConfirmItOnceAtMostAndDeleteNothing(t *testing.T) {
	t.Parallel()
	cells := []*fakeCell{newCell(t, "a"), newCell(t, "b")}
	var bothHaveAsked, calls sync.WaitGroup
	bothHaveAsked.Add(len(cells))
	statuses := make([]int, len(cells))
	for i, c := range cells {
		c.with(func() {
			c.beforeCreating = func() {
				bothHaveAsked.Done()
				bothHaveAsked.Wait()
			}
		})
		f := start(t, cells...)
		calls.Go(func() { statuses[i] = f.do("PUT /v1/tenants/acme", c.admin()).StatusCode })
	}
	calls.Wait()
	for i, c := range cells {
		if !c.has("acme") || statuses[i] != 201 && statuses[i] != 504 {
			t.Errorf("the creation in %s got %d, and its cell has the tenant: %t", c.name, statuses[i], c.has("acme"))
		}
	}
	if statuses[0] == 201 && statuses[1] == 201 {
		t.Fatal("both creations were confirmed")
	}
}

func TestAnUploadsLinkLeadsBackToItsCell(t *testing.T) {
	t.Parallel()
	b := newCell(t, "b", "acme")
	b.guest = func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusCreated)
		io.WriteString(w, `{"url": "/templates/uploads/sealed"}`)
	}
	f := start(t, newCell(t, "a"), b)
	var link struct{ URL string }
	check(t, json.Unmarshal([]byte(f.do("GET /templates/app/files/123", b.tokenOf("acme")).text), &link))
	f.expect(f.do("PUT "+link.URL, ""), 201, "")
	if got := b.received()[1].RequestURI; got != "/templates/uploads/sealed" {
		t.Fatal("the cell got an upload to", got)
	}
}

func TestAWrongListOfCellsIsRefused(t *testing.T) {
	good := Cell{Name: "a", Routers: []string{"http://a:7420/"}, Token: "t"}
	for name, cells := range map[string][]Cell{
		"no cell":    nil,
		"one twice":  {good, good},
		"a bad name": {{Name: "a@b", Routers: good.Routers, Token: "t"}},
		"no router":  {{Name: "a", Token: "t"}},
		"no token":   {{Name: "a", Routers: good.Routers}},
		"no scheme":  {{Name: "a", Routers: []string{"a:7420"}, Token: "t"}},
		"a path":     {{Name: "a", Routers: []string{"http://a/v1"}, Token: "t"}},
		"":           {good},
	} {
		if _, err := newCells(Config{Cells: cells, Log: slog.Default()}); (err == nil) != (name == "") {
			t.Errorf("with %q, the error is %v", name, err)
		}
	}
}
