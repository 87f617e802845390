package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestATenantsStormDoesNotStarveAnother(t *testing.T) {
	table, now := New(1, 1000, next{}), start
	for i := range 100 {
		table.Update(fmt.Sprint(i), State{Wants: true, Since: start.Add(time.Duration(i)), Owner: Owner{Tenant: "storm"}})
	}
	for i := range paceSample {
		table.Plan(now)
		table.Update(fmt.Sprint(i), State{Bytes: 1, Owner: Owner{Tenant: "storm"}})
		now = now.Add(100 * time.Millisecond)
	}
	if soon := now.Add(time.Second); !table.Hopeless("storm", now, soon, now) || table.Hopeless("calm", now, soon, now) {
		t.Error("the storm's line must count against its own requests alone")
	}
	for _, tenant := range []string{"calm", ""} {
		table.Update("late", State{Wants: true, Since: now, Owner: Owner{Tenant: tenant}})
		table.Plan(now)
		if table.Order("late") != Run {
			t.Errorf("the one request of %q did not get the next worker", tenant)
		}
		table.Remove("late")
	}
}

func TestATenantWithAQuotaRunsOnlyOnPermits(t *testing.T) {
	table := New(8, 1000, next{})
	acme := Owner{Tenant: "acme", Quota: 5}
	for i, k := range []string{"a", "b", "c"} {
		table.Update(k, State{Wants: true, Since: start.Add(time.Duration(i)), Owner: acme})
	}
	table.Update("other", State{Wants: true, Idle: true})
	wantOrders(t, table, map[string]Order{"a": None, "b": None, "c": None, "other": Run})

	table.SetPermits("acme", 2)
	wantOrders(t, table, map[string]Order{"a": Run, "b": Run, "c": None, "other": Run})
	if got := table.Claims(); len(got) != 1 || got[0] != (actor.WorkerClaim{Tenant: "acme", Quota: 5, Wants: 3, InUse: 2, Holds: 2}) {
		t.Errorf("the claims are %+v", got)
	}
	if !table.Turn("a").Ending || table.Turn("b").Ending || !table.LacksPermits("acme") {
		t.Error("one of the tenant's turns must end for its own waiter")
	}

	table.Update("b", State{Wants: true, Idle: true, Owner: acme})
	wantOrders(t, table, map[string]Order{"a": Run, "b": Yield, "c": None, "other": Run})
	table.Remove("c")
	wantOrders(t, table, map[string]Order{"a": Run, "b": Run})
	table.SetPermits("acme", 1)
	wantOrders(t, table, map[string]Order{"a": Run, "b": Yield, "other": Run})
}
