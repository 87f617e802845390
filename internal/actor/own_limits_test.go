package actor

import (
	"fmt"
	"slices"
	"testing"
)

var (
	adminsHeader = EgressHeader{Host: "vault.internal", Name: "Key", Value: "${secrets.key}", Owner: AdminOwner}
	nextHeader   = EgressHeader{Host: "next.internal", Name: "Key", Value: "${secrets.next}", Owner: AdminOwner}
	rule         = EgressHeader{Host: "example.com", Name: "Key", Owner: "prefix:a-", Encrypted: "x"}

	generous = Spec{
		Memory: 4 << 30, Disk: 1 << 30, CPUs: 4, Privileged: true,
		AllowEgress: []string{"vault.internal", "example.com", "10.0.0.1"}, EgressHeaders: []EgressHeader{adminsHeader},
	}.Limits()
	closed = Spec{Memory: 1 << 30, Disk: 1 << 30, CPUs: 1}.Limits()
	next   = Spec{AllowEgress: []string{"next.internal"}, EgressHeaders: []EgressHeader{nextHeader}}.Limits()
)

func applied(t *testing.T, c LimitChange, own Limits) Limits {
	t.Helper()
	NoteClusterFormat(Format)
	own, err := c.Apply(own)
	if err != nil {
		t.Fatal(err)
	}
	return own
}

func wantLimits(t *testing.T, what string, got, want Limits) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s: %v, want %v", what, got, want)
	}
}

func withNetwork(l Limits, hosts []string, headers ...EgressHeader) Limits {
	l.AllowEgress, l.EgressHeaders = hosts, headers
	return l
}

func TestWhatATokenMayOnlyKeepEndsWithItsTemplate(t *testing.T) {
	part := withNetwork(generous, generous.AllowEgress[:2], adminsHeader)
	for name, to := range map[string]Limits{"a repeat": generous, "a part": part} {
		change := LimitChange{To: to, Template: generous, OnlyLower: true, Owner: "actor:a"}
		own := applied(t, change, applied(t, change, Limits{}))
		wantLimits(t, name+" on its own template", generous.With(own), to)
		wantLimits(t, name+" on a closed template", closed.With(own), closed)
		open := withNetwork(closed, []string{"*"})
		wantLimits(t, name+" on a template with the internet", open.With(own), withNetwork(closed, []string{"example.com."}))
	}
}

func TestWhatACallerCouldGiveOutlivesTheTemplate(t *testing.T) {
	byAdmin := applied(t, LimitChange{To: generous, Template: generous}, Limits{})
	wantLimits(t, "an admin's limits", closed.With(byAdmin), generous)

	repeated := applied(t, LimitChange{To: generous, Template: generous, OnlyLower: true}, byAdmin)
	wantLimits(t, "an admin's limits that a token has repeated", closed.With(repeated), generous)

	byTenant := applied(t, LimitChange{To: generous, Template: generous, OnlyLower: true, Ceiling: DefaultCeiling()}, Limits{})
	wantLimits(t, "a tenant's limits on their template", generous.With(byTenant), generous)
	want := withNetwork(generous, []string{"example.com."})
	want.Privileged = false
	wantLimits(t, "a tenant's limits on a closed template", closed.With(byTenant), want)

	kept := applied(t, LimitChange{To: want, Template: closed, OnlyLower: true}, byTenant)
	wantLimits(t, "a tenant's limits that a token has repeated", closed.With(kept), want)
}

func TestASandboxsFilterAndRulesLieOverAnyTemplate(t *testing.T) {
	filter := EgressFilter{Deny: []string{"192.0.2.1"}}
	over := func(l Limits) Limits {
		return withNetwork(l, filter.Over(l.AllowEgress), append(slices.Clone(l.EgressHeaders), rule)...)
	}
	copied := withNetwork(Limits{SetsEgress: true, SetsHeaders: true}, over(generous).AllowEgress, over(generous).EgressHeaders...)
	update := LimitChange{To: copied, Template: generous, OnlyLower: true, Owner: rule.Owner, SetsFilter: true}
	asked := applied(t, update, Limits{})
	for name, own := range map[string]Limits{"a new sandbox": asked, "one of format 10": Record{Limits: copied}.LimitsAsAsked(generous)} {
		for _, template := range []Limits{generous, closed, next} {
			wantLimits(t, name, template.With(own), over(template))
		}
	}

	given := withNetwork(Limits{SetsEgress: true, SetsHeaders: true}, []string{"10.0.0.1"}, adminsHeader)
	own := Record{Limits: applied(t, update, given)}.LimitsAsAsked(next)
	wantLimits(t, "a sandbox with an admin's lists", next.With(own), over(next.With(given)))

	none := Record{Limits: Limits{AllowEgress: filter.Over(nil), SetsEgress: true}}.LimitsAsAsked(closed)
	wantLimits(t, "a sandbox that may reach nothing", next.With(none), withNetwork(next, filter.Over(nil), nextHeader))
}
