package e2bplan

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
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
	if want := []string{"/srv/app/", "ann", "/srv/app", "ann"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestHomeInAPathIsNeverATilde(t *testing.T) {
	t.Parallel()
	paths := map[string]string{"$HOME": "~ann/", "${HOME}/x": "~ann/x", "/srv$HOME/x": "/srv/root/x", "$HOMES/x": "/x"}
	for given, want := range paths {
		p := &Plan{Stage: builder.Scratch()}
		err := p.addAll(Template{Steps: []Step{{Type: "USER", Args: []string{"ann"}}, {Type: "WORKDIR", Args: []string{given}}}})
		if got := p.Stage.Config.Workdir; err != nil || got != want {
			t.Errorf("%s became %s, %v, want %s", given, got, err, want)
		}
	}
}

func TestASandboxsUserKeepsItsHomeWhateverItsBaseSaysOfRoot(t *testing.T) {
	t.Parallel()
	for template, want := range map[string]string{
		`{"workdir": "/", "env": ["HOME=/root", "USER=root", "LOGNAME=root", "TORPOR_STATED=PWD,HOME", "A=b"]}`: " [A=b]",
		`{"workdir": "/srv", "env": ["HOME=/srv"]}`:                                                             "/srv [HOME=/srv]",
		`{"e2b_build": "old", "workdir": "/"}`:                                                                  " []",
		`{"e2b_build": "new", "workdir": "/", "env": ["TORPOR_STATED=PWD"]}`:                                    "/ []",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"templates": [{"name": "parent", %s]}`, template[1:])
		}))
		p, err := Template{FromTemplate: "parent"}.Plan(t.Context(), client.New(server.URL, "token"))
		server.Close()
		if err != nil {
			t.Fatal(err)
		}
		env := slices.DeleteFunc(p.Stage.Config.Env, func(pair string) bool { return strings.HasPrefix(pair, "PATH=") })
		if got := fmt.Sprintf("%s %s", p.Stage.Config.Workdir, env); got != want {
			t.Errorf("from %s, the folder and the variables are %q, want %q", template, got, want)
		}
	}
}
