package main

import (
	"bytes"
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// defaultBases are tried in turn. A checkout that has no remote is compared with its own main, or else with its last commit.
var defaultBases = []string{"origin/main", "main", "HEAD"}

// A change is how the working tree differs from the commit at which it left a base.
type change struct {
	base  string
	files []string // files has those that are changed, new or gone.
	tests []test   // tests has those whose own functions are changed or new.
}

// readChange compares the checkout in dir with a base, or with the first of defaultBases if that is empty.
func readChange(ctx context.Context, dir, base string) (change, error) {
	git := func(args ...string) (string, error) {
		return output(ctx, "git", append([]string{"-C", dir}, args...)...)
	}
	if base == "" {
		found := slices.IndexFunc(defaultBases, func(name string) bool {
			_, err := git("rev-parse", "--verify", name+"^{commit}")
			return err == nil
		})
		base = defaultBases[max(found, 0)]
	}
	fork, err := git("merge-base", "--end-of-options", base, "HEAD")
	if err != nil {
		return change{}, fmt.Errorf("find where HEAD left %s (SINCE=COMMIT names another base): %w", base, err)
	}
	fork = strings.TrimSpace(fork)
	tracked, err := git("diff", "-z", "--name-only", "--no-renames", "--relative", fork, "--")
	if err != nil {
		return change{}, err
	}
	untracked, err := git("ls-files", "-z", "--others", "--exclude-standard")
	if err != nil {
		return change{}, err
	}

	c := change{base: base, files: strings.FieldsFunc(tracked+untracked, func(r rune) bool { return r == 0 })}
	for _, file := range c.files {
		if !strings.HasSuffix(file, "_test.go") {
			continue
		}
		// A file that is new or gone has no functions on one side.
		oldText, _ := git("show", fork+":./"+file)
		newText, _ := os.ReadFile(filepath.Join(dir, file))
		old := functionsIn(oldText)
		for name, text := range functionsIn(string(newText)) {
			if text != old[name] {
				c.tests = append(c.tests, test{filepath.Dir(file), name})
			}
		}
	}
	return c, nil
}

// functionsIn returns the text of each function in a Go file. A syntax error is left for the compiler to report.
func functionsIn(source string) map[string]string {
	positions := token.NewFileSet()
	file, _ := parser.ParseFile(positions, "", source, parser.SkipObjectResolution)
	functions := map[string]string{}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok && f.Recv == nil {
			lines := positions.File(f.Pos())
			functions[f.Name.Name] = source[lines.Offset(f.Pos()):lines.Offset(max(f.Pos(), f.End()))]
		}
	}
	return functions
}

// output returns what a command prints. Its error has what the command wrote to stderr.
func output(ctx context.Context, program string, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", program, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return string(out), nil
}
