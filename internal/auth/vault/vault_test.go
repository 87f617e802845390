package vault

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

var admin = token.Grant{Scope: token.ScopeAdmin}

// oneSlot is a registry that has the same secret under every name, as one that somebody has tampered with might.
type oneSlot struct {
	Registry
	stored actor.StoredSecret
}

func (r *oneSlot) Get(context.Context, string, string) (actor.StoredSecret, error) {
	return r.stored, nil
}

func (r *oneSlot) Change(_ context.Context, _, _ string, change func(*actor.StoredSecret) error) (actor.StoredSecret, error) {
	err := change(&r.stored)
	return r.stored, err
}

func newVault(t *testing.T, value string) *Vault {
	v := New([32]byte{1}, new(oneSlot))
	if _, err := v.Set(t.Context(), Write{Owner: "admin", Name: "key", Value: value}); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestFill(t *testing.T) {
	v := newVault(t, "$1${secrets.key}") // A value is never searched for references itself.
	for text, want := range map[string]string{
		"Bearer ${secrets.key}":     "Bearer $1${secrets.key}",
		"a=${e2b.secrets.KEY}; b=2": "a=$1${secrets.key}; b=2",
		"Basic me:${secrets.key}":   "Basic bWU6JDEke3NlY3JldHMua2V5fQ==",
	} {
		got, _, err := v.Fill(t.Context(), actor.EgressHeader{Name: "Authorization", Value: text, Owner: "admin"})
		if got != want || err != nil {
			t.Errorf("%s gave %q and %v", text, got, err)
		}
	}
}

func TestACiphertextOpensOnlyAsWhatItWasMadeFor(t *testing.T) {
	v := newVault(t, "value")
	moved, err := v.Encrypt(admin, "a.test", "Key", "value")
	if got, _, _ := v.Fill(t.Context(), moved); got != "value" || err != nil {
		t.Fatalf("got %q and %v", got, err)
	}
	moved.Host = "evil.test"
	for _, h := range []actor.EgressHeader{moved, {Value: "${secrets.other}", Owner: "admin"}, {Value: "${secrets.key}", Owner: "prefix:a"}} {
		if got, _, err := v.Fill(t.Context(), h); err == nil {
			t.Errorf("%+v gave %q", h, got)
		}
	}
}

func TestAccept(t *testing.T) {
	got, err := Accept(admin, []actor.EgressHeader{{Host: "API.a.test.:0443", Name: "x-key", Value: "${secrets.a}"}}, nil)
	if want := (actor.EgressHeader{Host: "api.a.test", Name: "X-Key", Value: "${secrets.a}", Owner: "admin"}); err != nil || got[0] != want {
		t.Errorf("got %+v and %v", got, err)
	}
	for _, bad := range []actor.EgressHeader{
		{Host: "*", Name: "A", Value: "${secrets.a}"},
		{Host: "https://a.test", Name: "A", Value: "${secrets.a}"},
		{Host: "a.test", Name: "host", Value: "${secrets.a}"},
		{Host: "a.test", Name: "X-Forwarded-Host", Value: "${secrets.a}"},
		{Host: "a.test", Name: "Forwarded", Value: "${secrets.a}"},
		{Host: "a.test", Name: "x_http_method_override", Value: "${secrets.a}"},
		{Host: "a.test", Name: "A b", Value: "${secrets.a}"},
		{Host: "a.test", Name: "A", Value: "sk-canary"},
		{Host: "a.test", Name: "A", Value: "sk-canary ${secrets.a}\r\nB: c"},
		{Host: "a.test", Name: "A", Value: "${secrets.sk-canary/}"},
		{Host: "a.test", Name: "A", Value: "${secrets.a}", Encrypted: "AAAA"},
		{Host: "a.test", Name: "A", Value: "${secrets.a}", Owner: "nobody"},
		{Host: "a.test", Name: "A", Value: "${secrets.a}" + strings.Repeat("a", maxHeaderBytes)},
	} {
		_, err := Accept(admin, []actor.EgressHeader{bad}, nil)
		if actor.CodeOf(err) != actor.BadRequest || strings.Contains(err.Error(), "canary") {
			t.Errorf("%.200v gave %v", bad, err)
		}
	}
}

func TestOnlyAWritingTokenHasSecrets(t *testing.T) {
	for _, g := range []token.Grant{{}, {Scope: token.ScopeRead}, {Scope: token.ScopeInside, Name: "a"}} {
		if owner, err := ChooseOwner(g, ""); actor.CodeOf(err) != actor.Forbidden {
			t.Errorf("%v has the secrets of %q", g, owner)
		}
	}
}

func TestEachFormOfASecretIsWatchedFor(t *testing.T) {
	v := newVault(t, "the-key")
	for text, wants := range map[string][]string{
		"Bearer ${secrets.key}":               {"the-key"},
		"a=${secrets.key}; b=${secrets.key};": {"the-key"},
		"Basic x-access-token:${secrets.key}": {"the-key", "eC1hY2Nlc3MtdG9rZW46dGhlLWtleQ"},
		"${secrets.key}-${secrets.key}":       {"the-key"},
		"${secrets.key}${secrets.key}":        {"the-key"},
		"Bearer literal-key":                  {"literal-key"},
		"Basic me:literal-key":                {"literal-key"},
	} {
		h := actor.EgressHeader{Name: "Authorization", Value: text, Owner: "admin"}
		_, got, _ := v.Fill(t.Context(), h)
		for _, want := range wants {
			if !slices.Contains(got, want) || slices.Contains(got, "x-access-token") {
				t.Errorf("%s gives %q", text, got)
			}
		}
	}
	for line, isSecret := range map[string]bool{
		"X-Environment: production": false, "X-Title: My Coding Agent": false, "X-Request-Id: 4f9c2a7e": false,
		"X-Api-Key: production": true, "X-Key-Id: 4f9c2a7e": true, "X-Custom: 4f9c2a7e": true, "X-Custom: qwhdkajsnelfiuahzm": true,
	} {
		name, value, _ := strings.Cut(line, ": ")
		if _, got, _ := v.Fill(t.Context(), actor.EgressHeader{Name: name, Value: value}); slices.Contains(got, value) != isSecret {
			t.Errorf("%s gives %q", line, got)
		}
	}
	if _, got, _ := v.Fill(t.Context(), actor.EgressHeader{Name: "Accept", Value: "application/json"}); got != nil {
		t.Errorf("%q passes for a secret", got)
	}
}
