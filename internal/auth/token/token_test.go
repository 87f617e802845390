package token

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// ledger is a registry whose revision is its count of revocations.
type ledger struct {
	identity string

	mu    sync.Mutex
	ids   []string
	down  bool
	reads int
}

func (l *ledger) Identity() string { return l.identity }

func (l *ledger) Revoked(_ context.Context, after int64) ([]string, int64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reads++
	if l.down {
		return nil, 0, context.DeadlineExceeded
	}
	return l.ids[after:], int64(len(l.ids)), nil
}

func (l *ledger) Lists(context.Context, string) (listed, rebuilt bool, _ error) {
	return true, false, nil
}

func (l *ledger) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

var keys, _ = trust.New(trust.NewSecret())

func issue(t testing.TB, tokenPrefix string, expires time.Time) Grant {
	g, err := Grant{Scope: ScopeAdmin}.Child(ScopePrefix, tokenPrefix, expires)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// story runs on a clock of its own.
func story(t *testing.T, tell func(t *testing.T, a *Authority, l *ledger, want func(Grant, actor.Code))) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		a := New(keys, l)
		go a.Run(t.Context())
		tell(t, a, l, func(g Grant, code actor.Code) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := a.Check(ctx, a.Mint(g)); actor.CodeOf(err) != code {
				t.Errorf("a token %v: got %v, want %q", g, err, code)
			}
		})
	})
}

func TestAMintedTokenEndsWithItsParent(t *testing.T) {
	story(t, func(t *testing.T, a *Authority, l *ledger, want func(Grant, actor.Code)) {
		revoked := issue(t, "a-", time.Time{})
		brief := issue(t, "a-", time.Now().Add(time.Hour))
		if g := revoked.For("b-1"); g.Allows("b-1") || g.Sees("b-1") || revoked.For("a-1").Allows("a-2") {
			t.Error("minting has widened a grant")
		}
		children := []Grant{revoked.For("a-1"), brief.For("a-1").Until(time.Now().Add(2 * time.Hour))}
		for i, end := range []func(){
			func() { l.change(func() { l.ids = append(l.ids, revoked.ID()) }) },
			func() { time.Sleep(time.Until(brief.Expires)) },
		} {
			want(children[i], "")
			stream, stop := a.While(t.Context(), children[i])
			defer stop()
			time.Sleep(20 * time.Minute)
			if stream.Err() != nil {
				t.Error("a stream was cut early")
			}
			end()
			time.Sleep(2*refreshEvery + time.Millisecond)
			if actor.CodeOf(context.Cause(stream)) != actor.Unauthenticated {
				t.Errorf("the stream has %v", context.Cause(stream))
			}
			want(children[i], actor.Unauthenticated)
		}
	})
}

func TestARouterThatIsCutOff(t *testing.T) {
	story(t, func(t *testing.T, a *Authority, l *ledger, want func(Grant, actor.Code)) {
		g := issue(t, "a", time.Time{})
		l.change(func() { l.down = true })
		want(g, actor.NotDelivered) // The router has just started.
		l.change(func() { l.down = false })
		time.Sleep(2 * refreshEvery)
		want(g, "")
		stream, stop := a.While(t.Context(), g)
		defer stop()

		l.change(func() { l.down = true })
		time.Sleep(freshFor / 2)
		want(g, "")
		time.Sleep(freshFor / 2)
		want(g, actor.NotDelivered)
		want(Grant{Scope: ScopeAdmin}.For("a"), "")
		if stream.Err() != nil {
			t.Error("the stream was cut early")
		}
		time.Sleep(graceFor)
		if stream.Err() == nil {
			t.Error("the stream goes on")
		}
	})
}

func TestChecksCostTheRegistryNothing(t *testing.T) {
	story(t, func(t *testing.T, _ *Authority, l *ledger, want func(Grant, actor.Code)) {
		g := issue(t, "a", time.Time{})
		time.Sleep(time.Hour + refreshEvery/2)
		for range 1000 {
			want(g, "")
		}
		l.change(func() {
			if l.reads != 1 {
				t.Errorf("an idle hour and 1,000 checks took %d reads", l.reads)
			}
		})
		time.Sleep(2 * inUseFor)
		l.change(func() { l.ids = append(l.ids, g.ID()) })
		time.Sleep(time.Hour)
		want(g, actor.Unauthenticated)
	})
}

func TestRevocationsOutlastTheirTokens(t *testing.T) {
	story(t, func(t *testing.T, a *Authority, _ *ledger, want func(Grant, actor.Code)) {
		grants := []Grant{issue(t, "a", time.Now().Add(time.Hour)), issue(t, "b", time.Now().Add(100*time.Hour)), issue(t, "c", time.Time{})}
		for _, g := range grants {
			a.Revoke(g.ID())
		}
		time.Sleep(27 * time.Hour)
		for _, g := range grants {
			want(g, actor.Unauthenticated)
		}
		a.revoked.mu.Lock()
		defer a.revoked.mu.Unlock()
		if len(a.revoked.ids) != len(grants) {
			t.Errorf("it keeps %v", a.revoked.ids)
		}
	})
}

func FuzzCheck(f *testing.F) {
	a := New(keys, new(ledger))
	real := a.Mint(Grant{Scope: ScopeActor, Name: "a"})
	for _, seed := range []string{
		real,
		real + "=",
		real + "\n",
		".",
		tokenPrefix,
		New(keys, &ledger{identity: "restored"}).Mint(Grant{Scope: ScopeAdmin}),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := a.Check(t.Context(), text); (err == nil) != (text == real) {
			t.Errorf("%q: %v", text, err)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	a := New(keys, new(ledger))
	go a.Run(b.Context())
	text := a.Mint(issue(b, "team-a-", time.Now().Add(time.Hour)))
	for b.Loop() {
		g, err := a.Check(b.Context(), text)
		if err != nil {
			b.Fatal(err)
		}
		_, stop := a.While(b.Context(), g)
		stop()
	}
}
