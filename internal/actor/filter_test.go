package actor

import (
	"slices"
	"testing"
)

func TestAChangeOfTheAllowedHostsKeepsTheFilter(t *testing.T) {
	closed := EgressFilter{Deny: []string{"0.0.0.0/0"}, Allow: []string{"b"}}
	filtered := Limits{AllowEgress: closed.Over([]string{"a", "b"}), SetsEgress: true}
	narrower := Limits{AllowEgress: []string{"a"}, SetsEgress: true}
	for whose, has := range map[string]struct{ template, own Limits }{"its own": {own: filtered}, "its snapshot's": {template: filtered}} {
		change := LimitChange{To: narrower, Template: has.template, OnlyLower: true}
		got, err := change.Apply(has.own)
		if err != nil || !slices.Equal(has.template.With(got).AllowEgress, closed.Over([]string{"a"})) {
			t.Errorf("with %s filter, an actor's list became %q: %v", whose, got.AllowEgress, err)
		}
		change.SetsFilter = true
		if got, _ := change.Apply(has.own); !slices.Equal(has.template.With(got).AllowEgress, []string{"a", "b"}) {
			t.Errorf("%s filter cannot be taken off: %q", whose, got.AllowEgress)
		}
	}
}
