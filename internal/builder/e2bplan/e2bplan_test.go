package e2bplan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestEachInputIsBounded(t *testing.T) {
	t.Parallel()
	env := func(args ...string) []Step { return []Step{{Type: "ENV", Args: args}} }
	for _, c := range []struct {
		what  string
		most  int
		steps func(n int) []Step
	}{
		{"doublings", 19, func(n int) []Step { return append(env("A", "x"), slices.Repeat(env("A", "$A$A"), n)...) }},
		{"repeats in one value", 1023, func(n int) []Step { return env("A", strings.Repeat("x", 1024), "B", strings.Repeat("$A", n)) }},
		{"steps", 1000, func(n int) []Step { return slices.Repeat([]Step{{Type: "RUN", Args: []string{"true"}}}, n) }},
		{"folders", 409, func(n int) []Step { return slices.Repeat([]Step{{Type: "WORKDIR", Args: []string{"123456789"}}}, n) }},
		{"variables", 1000, func(n int) []Step {
			var args []string
			for i := range n {
				args = append(args, fmt.Sprint("V", i), "x")
			}
			return env(args...)
		}},
	} {
		for _, n := range []int{c.most, c.most + 1} {
			if err := (Template{FromTemplate: "base", Steps: c.steps(n)}).Check(); (err == nil) != (n == c.most) {
				t.Errorf("a build with %d %s got %v", n, c.what, err)
			}
		}
	}
}
