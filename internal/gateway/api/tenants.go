package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

// tenantJSON is what a request sets of a tenant. Whatever it leaves out stays as it is.
type tenantJSON struct {
	Quotas struct {
		Actors  *uint32 `json:"actors"`
		Stored  *int64  `json:"stored_bytes"`
		Workers *uint32 `json:"workers"`
	} `json:"quotas"`
	Limits limitsJSON `json:"limits"`
}

const tenantShape = `some of {"quotas": {"actors": N, "stored_bytes": BYTES, "workers": N}, ` +
	`"limits": {"memory": BYTES, "disk": BYTES, "cpus": N, "privileged": BOOL, "allow_egress": ["HOST", ...]}}`

// tenantChange checks a request, and returns the function that applies it.
func (s *server) tenantChange(r *http.Request, j tenantJSON) (func(*actor.Tenant), error) {
	q := j.Quotas
	if q.Stored != nil && *q.Stored < 0 || j.Limits.EgressHeaders != nil {
		return nil, actor.Errorf(actor.BadRequest, "a tenant has no negative quota, and no egress headers: send %s", tenantShape)
	}
	limits, err := s.requestedLimits(r, j.Limits)
	return func(t *actor.Tenant) {
		if q.Actors != nil {
			t.Quotas.Actors = int64(*q.Actors)
		}
		if q.Stored != nil {
			t.Full = t.Full && *q.Stored != 0 && *q.Stored <= t.Quotas.Stored // The next measurement decides for a higher quota.
			t.Quotas.Stored = *q.Stored
		}
		if q.Workers != nil {
			t.Quotas.Workers = int(*q.Workers)
		}
		l := t.Ceiling.Over(actor.Limits{}).With(limits)
		t.Ceiling = actor.Ceiling{Memory: l.Memory, Disk: l.Disk, CPUs: l.CPUs, AllowEgress: append([]string{}, l.AllowEgress...)}
		t.Ceiling.Privileged = l.Privileged
	}, err
}

func (s *server) createTenant(w http.ResponseWriter, r *http.Request) error {
	var body struct {
		tenantJSON
		Adopt bool `json:"adopt"`
	}
	if err := decodeJSON(r, &body, tenantShape+`, and perhaps "adopt": true`); err != nil {
		return err
	}
	set, err := s.tenantChange(r, body.tenantJSON)
	if err != nil {
		return err
	}
	t, created, err := s.Registry.Tenants().Create(r.Context(), r.PathValue("tenant"), body.Adopt, set)
	if err != nil {
		return err
	}
	if !created {
		return httpx.Reply(w, http.StatusOK, t)
	}
	s.Log.Info("created a tenant", "tenant", t.Name)
	return httpx.Reply(w, http.StatusCreated, t)
}

func (s *server) patchTenant(w http.ResponseWriter, r *http.Request) error {
	var body tenantJSON
	if err := decodeJSON(r, &body, tenantShape); err != nil {
		return err
	}
	if body == (tenantJSON{}) {
		return actor.Errorf(actor.BadRequest, "the body sets nothing: send %s", tenantShape)
	}
	set, err := s.tenantChange(r, body)
	if err != nil {
		return err
	}
	t, err := s.Registry.Tenants().Update(r.Context(), r.PathValue("tenant"), set)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, t)
}

// account returns a tenant's account, or the admins' if name is empty. A tenant's token gets none but its own.
func (s *server) account(r *http.Request, name string) (registry.Account, error) {
	a, err := s.Registry.Tenants().Get(r.Context(), name)
	if g := grantOf(r); err == nil && !g.Observer() && a.ID != g.TenantID {
		err = actor.Errorf(actor.Unauthenticated, "this token has ended, since tenant %q has been deleted", g.Tenant)
	}
	return a, err
}

// ownTenant returns the caller's tenant, for a handler that has no timeout of its own.
func (s *server) ownTenant(r *http.Request) (t actor.Tenant, err error) {
	err = s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		a, err := s.account(r, grantOf(r).Tenant)
		t = a.Tenant
		return err
	})(nil, r)
	return t, err
}

func (s *server) getTenant(w http.ResponseWriter, r *http.Request) error {
	a, err := s.account(r, r.PathValue("tenant"))
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, a.Tenant)
}

func (s *server) listTenants(w http.ResponseWriter, r *http.Request) error {
	limit, err := pageSizeOf(r)
	if err != nil {
		return err
	}
	tenants, more, err := s.Registry.Tenants().List(r.Context(), r.URL.Query().Get("after"), limit)
	if err != nil {
		return err
	}
	next := ""
	if more {
		next = tenants[len(tenants)-1].Name
	}
	return httpx.Reply(w, http.StatusOK, map[string]any{"tenants": tenants, "next": next})
}

func (s *server) deleteTenant(w http.ResponseWriter, r *http.Request) error {
	a, err := s.account(r, r.PathValue("tenant"))
	if err != nil {
		return s.Registry.AwaitOutcome(r.Context(), err)
	}
	if err := s.checkRepeat(r, func(p registry.Repeat) error { return p.CheckTenant(r.Context(), a.Name) }); err != nil {
		return err
	}
	if err := s.Registry.Tenants().Delete(r.Context(), a.Name); err != nil {
		return err
	}
	s.Tokens.Revoke(a.ID)
	s.Log.Info("deleted a tenant", "tenant", a.Name)
	return httpx.NoContent(w, nil)
}

// A sum of usage reads all of a tenant's records. So beyond freshUsageActors, a router gives the last sum again
// for usageAgePerActor times their number, which holds the registry's work to 2,000 records a second. Both are judgements.
const (
	freshUsageActors = 1000
	usageAgePerActor = 500 * time.Microsecond
)

// tenantState is what a router keeps for a tenant that has lately made calls.
type tenantState struct {
	// importing has a value for each of its templates that this node is making.
	importing chan struct{}
	// changes paces the changes to its webhook, of which every node is told.
	changes *rate.Limiter
	// summing has a value while its usage is being read. It guards usage.
	summing chan struct{}
	usage   actor.TenantUsage
}

// These are judgements.
const (
	tenantsKept      = 16 << 10
	importsAtOnce    = 2
	changesPerSecond = 1
	changesAtOnce    = 10
)

func (s *server) stateOf(t actor.Tenant) *tenantState {
	fresh := &tenantState{importing: make(chan struct{}, importsAtOnce), summing: make(chan struct{}, 1)}
	fresh.changes = rate.NewLimiter(changesPerSecond, changesAtOnce)
	kept, _, _ := s.tenants.PeekOrAdd(t.ID, fresh)
	return cmp.Or(kept, fresh)
}

// awaitTurn waits for room in turns. Unless it fails, the caller must take its value out again.
func awaitTurn(ctx context.Context, turns chan struct{}) error {
	select {
	case turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *server) getTenantUsage(w http.ResponseWriter, r *http.Request) error {
	a, err := s.account(r, r.PathValue("tenant"))
	if err != nil {
		return err
	}
	usage, err := s.usageOf(r.Context(), a.Tenant)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, usage)
}

func (s *server) usageOf(ctx context.Context, t actor.Tenant) (actor.TenantUsage, error) {
	state := s.stateOf(t)
	if err := awaitTurn(ctx, state.summing); err != nil {
		return actor.TenantUsage{}, err
	}
	defer func() { <-state.summing }()
	if last := state.usage; last.Actors > freshUsageActors && time.Since(last.At) < time.Duration(last.Actors)*usageAgePerActor {
		return last, nil
	}
	usage, err := s.Registry.Tenants().Usage(ctx, t)
	if err == nil {
		state.usage = usage
	}
	return usage, err
}
