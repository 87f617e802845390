package model

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the larger bounds, which takes minutes and gigabytes")

// settings has the searches of a model whose faults and bounds are chosen by names. Each string is a list of such names.
type settings struct {
	// The promises must hold under each of holds, and under each of large if the flag asks for those.
	holds, large []string
	// Each key of guards is a NO_ name and then one of holds or large, and is tried whenever that is.
	// Each value has the promises of which one must break first.
	guards map[string]string
	// limits is like guards, for faults that the design is known not to survive. So a search shows where each bound lies.
	limits map[string]string
}

// check runs all the searches of a model.
func (s settings) check(t *testing.T, model string) {
	t.Parallel()
	s.checkGuardsAreTried(t, model)
	run := func(names string, search func(t *testing.T, defines []string)) {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			search(t, strings.Fields(names))
		})
	}
	for _, names := range s.holds {
		run(names, func(t *testing.T, defines []string) { mustHold(t, model, "-O0", defines...) })
	}
	if *large {
		for _, names := range s.large {
			run(names, func(t *testing.T, defines []string) { mustHold(t, model, "-O2", defines...) })
		}
	}
	for _, names := range slices.Sorted(maps.Keys(s.guards)) {
		_, setting, _ := strings.Cut(names, " ")
		if *large || slices.Contains(s.holds, setting) {
			run(names, func(t *testing.T, defines []string) { mustBreak(t, model, s.guards[names], defines...) })
		}
	}
	for _, names := range slices.Sorted(maps.Keys(s.limits)) {
		run(names, func(t *testing.T, defines []string) { mustBreak(t, model, s.limits[names], defines...) })
	}
}

// checkGuardsAreTried requires that each guard is taken out of a setting that holds with it. Otherwise a break would prove nothing.
func (s settings) checkGuardsAreTried(t *testing.T, model string) {
	var tried []string
	for names := range s.guards {
		guard, setting, _ := strings.Cut(names, " ")
		tried = append(tried, guard)
		if !slices.Contains(s.holds, setting) && !slices.Contains(s.large, setting) {
			t.Errorf("%s is taken out of %q, which is not shown to hold", guard, setting)
		}
	}
	for _, guard := range guardsIn(t, model) {
		if !slices.Contains(tried, guard) {
			t.Errorf("%s has %s, which is not tried", model, guard)
		}
	}
}
