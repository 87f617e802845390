package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// shell runs a script in a folder, with the repository's path in $ROOT.
func shell(dir, script string) (string, error) {
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	cmd.Env = append(environment(cluster.Info().Token, cluster.Info().Routers), "ROOT="+rig.Root, "npm_config_cache="+dir+"/cache")
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", script, err, out, &stderr)
	}
	return string(out), err
}

// installed returns a folder outside the checkout, in which a script has installed a package that `make clients` has built.
func installed(name, script string) func(testing.TB) string {
	return rig.Once(func() (string, error) {
		dir := filepath.Join(rig.Scratch(), name)
		if err := os.Mkdir(dir, 0o755); err != nil {
			return "", err
		}
		_, err := shell(dir, script)
		return dir, err
	})
}

// There is no route out, so Python's dependency is Debian's, and TypeScript's are packed again from the client's own tools.
var (
	pythonProject = installed("python", `
		/usr/bin/python3 -m venv --system-site-packages venv
		venv/bin/pip install --no-index "$ROOT"/build/clients/*.whl
		cp "$ROOT/test/clients/testdata/driver.py" .`)
	typeScriptProject = installed("typescript", `
		echo '{"type": "module"}' >package.json
		for name in openapi-fetch openapi-typescript-helpers; do tar -C "$ROOT/clients/typescript/node_modules" -czf $name.tgz $name; done
		npm install --offline --no-audit --no-fund --ignore-scripts ./*.tgz "$ROOT"/build/clients/*.tgz
		cp "$ROOT/test/clients/testdata/driver.mjs" .`)
)

// saveExamples writes a document's blocks of one language to a file, one after another.
// It returns what they should print, which is in the comments of their lines that print.
func saveExamples(t *testing.T, document, language, file string) (prints string) {
	text, err := os.ReadFile(filepath.Join(rig.Root, document))
	rig.Check(t, err)
	code := ""
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		code += block[1]
	}
	for _, line := range regexp.MustCompile(`(?:print|console\.log)\(.* (?:#|//) (.*)`).FindAllStringSubmatch(code, -1) {
		prints += line[1] + "\n"
	}
	if prints == "" {
		t.Fatalf("%s has no example that prints", document)
	}
	rig.Check(t, os.WriteFile(file, []byte(code), 0o644))
	return prints
}

func TestThePythonPackageRunsItsExamples(t *testing.T) {
	dir := pythonProject(t)
	want := saveExamples(t, "clients/python/README.md", "python", filepath.Join(dir, "example.py"))
	got, err := shell(dir, "mypy --strict --python-executable venv/bin/python example.py >&2; venv/bin/python -W error example.py")
	rig.Check(t, err)
	rig.Equal(t, "the output", got, want)
}

func TestTheTypeScriptPackageRunsItsExample(t *testing.T) {
	dir := typeScriptProject(t)
	want := saveExamples(t, "clients/typescript/README.md", "ts", filepath.Join(dir, "example.ts"))
	got, err := shell(dir, `tools=$ROOT/clients/typescript/node_modules
		node "$tools/typescript/bin/tsc" --strict --target es2022 --module nodenext --typeRoots "$tools/@types" --types node example.ts >&2
		node example.js`)
	rig.Check(t, err)
	rig.Equal(t, "the output", got, want)
}
