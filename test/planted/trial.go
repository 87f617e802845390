package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// testTimeout only catches a hang. The slowest assertions wait 4 minutes before they fail.
const testTimeout = "10m"

// copyWithBug makes a copy of the tree in dir. What has been built is linked to, and not copied.
func (t *tree) copyWithBug(dir string, b bug) error {
	planted, text, err := t.plant(b)
	if err != nil {
		return err
	}
	for _, name := range t.files {
		if err := copyFile(filepath.Join(t.root, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := os.WriteFile(filepath.Join(dir, planted), text, 0o644); err != nil {
		return err
	}

	if err := os.Mkdir(filepath.Join(dir, "bin"), 0o755); err != nil {
		return err
	}
	built, err := os.ReadDir(filepath.Join(t.root, "bin"))
	if err != nil {
		return err
	}
	program, target := "torpor", "" // These are the program that has the bug, and what builds it if the test needs that.
	switch {
	case b.patch != "":
		program, target = "weed", "seaweedfs"
	case b.sandboxPatch != "":
		program, target = "sandbox", "sandbox"
	case b.runsProgram:
		target = "torpor"
	}
	links := []string{"build"}
	for _, entry := range built {
		if entry.Name() != program {
			links = append(links, filepath.Join("bin", entry.Name()))
		}
	}
	for _, name := range links {
		if err := os.Symlink(filepath.Join(t.root, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if target == "" {
		return nil
	}
	if out, err := exec.Command("make", "-C", dir, target).CombinedOutput(); err != nil {
		return fmt.Errorf("the program does not build with the bug: %w\n%s", err, out)
	}
	return nil
}

func copyFile(from, to string) error {
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	return os.WriteFile(to, data, info.Mode())
}

// result is one run of one test.
type result struct {
	// outcome is "pass", "fail" or "skip". It is empty if the test did not build, or did not end.
	outcome string
	output  string
	// firstError is the first line that the test gave to t.Error or t.Fatal.
	firstError string
}

// runTest runs a test, which is written as in bug.test, in the tree or in a copy of it.
func (t *tree) runTest(root, test string) (result, error) {
	dir, err := t.findTest(test)
	if err != nil {
		return result{}, err
	}
	test = test[strings.Index(test, "Test"):] // This drops the package's name.
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
	cmd := exec.Command("go", "test", "-json", "-count=1", "-vet=off", "-parallel=2", "-timeout="+testTimeout, "-run="+pattern, "./"+dir)
	cmd.Dir = root
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	events, _ := cmd.Output() // The events say how the test ended.
	return parseResult(events, test, stderr.String())
}

// parseResult reads the output of `go test -json`.
func parseResult(events []byte, test, stderr string) (result, error) {
	var r result
	var output strings.Builder
	for decoder := json.NewDecoder(bytes.NewReader(events)); decoder.More(); {
		var event struct{ Action, Test, Output, OutputType string }
		if err := decoder.Decode(&event); err != nil {
			return result{}, fmt.Errorf("read the output of go test: %w", err)
		}
		output.WriteString(event.Output)
		if event.OutputType == "error" && r.firstError == "" {
			r.firstError = strings.TrimSpace(event.Output)
		}
		if event.Test == test && (event.Action == "pass" || event.Action == "fail" || event.Action == "skip") {
			r.outcome = event.Action
		}
	}
	r.output = output.String() + stderr
	return r, nil
}

var (
	crash = regexp.MustCompile(`(?m)^(?:panic|fatal error): .*`)
	// Some tests assert with a helper that panics. The frame below the panic is then in a test's file.
	helperPanic = regexp.MustCompile(`(?m)^panic\(.*\n.*\n.*\n\t\S+_test\.go:`)
)

// failedAssertion returns the first assertion that failed. The error says why the run does not count.
func (r result) failedAssertion() (string, error) {
	if r.outcome == "pass" {
		return "", errors.New("the test passes with the bug")
	}
	assertion := r.firstError
	if line := crash.FindString(r.output); line != "" {
		assertion = ""
		if helperPanic.MatchString(r.output) && !strings.Contains(line, "runtime error") {
			assertion = cmp.Or(r.firstError, line)
		}
	}
	if r.outcome != "fail" || assertion == "" {
		return "", fmt.Errorf("the test did not fail by an assertion:\n%s", r.output)
	}
	return fmt.Sprintf("%.160s", assertion), nil
}
