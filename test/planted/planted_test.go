package main

import (
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// This builds nothing and runs no other test. `make test-planted` does.
func TestEveryBugStillApplies(t *testing.T) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	source, err := readTree(filepath.Dir(string(goMod)))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if _, err := source.findTest(b.test); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
		file, text, err := source.plant(b)
		if err == nil && b.patchFile() == "" {
			_, err = parser.ParseFile(token.NewFileSet(), file, text, parser.SkipObjectResolution)
		}
		if err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}

func TestTheTableListsEveryBug(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.HasSuffix(string(readme), formatTable()) {
		t.Error("the table in README.md is out of date: run make test-planted PLANTED=-table")
	}
}

func TestABugFollowsItsCode(t *testing.T) {
	b := bug{in: "put", sound: `if err := file.Sync(); err != nil`, broken: `if err := file.Close(); err != nil`}
	for name, c := range map[string]struct{ function, code, want string }{
		"moved":           {"get", `if err := file.Sync(); err != nil {}`, `if err := file.Close(); err != nil {}`},
		"laid out afresh": {"put", "if err := file.\n Sync( /* now */ ); err != nil {}", `if err := file.Close(); err != nil {}`},
		"renamed":         {"put", `if err := pack.Sync(); err != nil {}`, `if err := pack.Close(); err != nil {}`},
		"another value":   {"put", `use(file); if err := dir.Sync(); err != nil {}`, ""},
		"other code":      {"get", `if err := dir.Sync(); err != nil {}`, ""},
		"twice":           {"put", `if err := file.Sync(); err != nil {}; if err := file.Sync(); err != nil {}`, ""},
	} {
		source := &tree{declarations: []declaration{{"any.go", c.function, []byte(c.code), split(c.code, 0)}}}
		_, got, err := source.plant(b)
		if string(got) != c.want || (err != nil) != (c.want == "") {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

func TestOnlyAnAssertionCatchesABug(t *testing.T) {
	const stack = "\n\npanic({0x1, 0x2})\n\truntime/panic.go:859\np.check(...)\n\tp/"
	for name, c := range map[string]struct {
		result
		caught bool
	}{
		"t.Error":               {result{outcome: "fail", firstError: "got 1"}, true},
		"a helper that panics":  {result{outcome: "fail", output: "panic: got 1" + stack + "a_test.go:7"}, true},
		"a pass":                {result{outcome: "pass"}, false},
		"a build error":         {result{output: "./a.go:7:2: declared and not used: err"}, false},
		"a panic of the code":   {result{outcome: "fail", firstError: "got 1", output: "panic: oops" + stack + "a.go:7"}, false},
		"a nil pointer in test": {result{outcome: "fail", output: "panic: runtime error: nil" + stack + "a_test.go:7"}, false},
		"a timeout":             {result{firstError: "got 1", output: "panic: test timed out after 10m0s"}, false},
	} {
		if _, err := c.failedAssertion(); (err == nil) != c.caught {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
