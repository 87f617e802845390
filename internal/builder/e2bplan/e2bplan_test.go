package e2bplan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/builder"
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

func TestPathsAndUsersMayHaveVariables(t *testing.T) {
	t.Parallel()
	p := &Plan{Stage: builder.Scratch(), positions: map[*builder.Step]string{}}
	err := p.addAll(Template{Steps: []Step{
		{Type: "ENV", Args: []string{"APP", "/srv/app", "WHO", "ann"}},
		{Type: "COPY", Args: []string{"main.py", "$APP/", "$WHO"}, FilesHash: "hash"},
		{Type: "WORKDIR", Args: []string{"${APP}/$UNSET"}},
		{Type: "USER", Args: []string{"$WHO"}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	copying, config := p.Stage.Steps[0].Op, p.Stage.Config
	got := []string{copying.Copy.Dest, copying.User, config.Workdir, config.User}
	if want := []string{"/srv/app/", "ann", "/srv/app/$UNSET", "ann"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
