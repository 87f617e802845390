package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/torpor-dev/torpor"

// A testPackage is a package that has tests.
type testPackage struct {
	dir   string   // dir is its folder, such as internal/router.
	tests []string // tests names its tests, fuzz targets and examples.
	deps  []string // deps holds the import path of everything in its test program.
}

// entryOfMain matches an entry of the lists in the main function that the go command writes for a package's tests.
var entryOfMain = regexp.MustCompile(`(?m)^\s*\{"((?:Test|Fuzz|Example)[^"]*)", _x?test\.`)

// listPackages asks the go command for the tests, so the queue knows the very same ones as `go test`. It compiles nothing.
func listPackages(ctx context.Context, patterns []string) ([]testPackage, error) {
	if len(patterns) == 0 {
		patterns = []string{"./..."}
	}
	list := exec.CommandContext(ctx, "go", slices.Concat([]string{"list", "-test", "-json=ImportPath,Name,GoFiles,Deps"}, patterns)...)
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages: %w", err)
	}
	var packages []testPackage
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var listed struct {
			ImportPath, Name string
			GoFiles, Deps    []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, fmt.Errorf("list the packages: %w", err)
		}
		path, isTestProgram := strings.CutSuffix(listed.ImportPath, ".test")
		if !isTestProgram || listed.Name != "main" {
			continue
		}
		source, err := os.ReadFile(listed.GoFiles[0])
		if err != nil {
			return nil, err
		}
		p := testPackage{dir: strings.TrimPrefix(path, module+"/")}
		for _, entry := range entryOfMain.FindAllSubmatch(source, -1) {
			p.tests = append(p.tests, string(entry[1]))
		}
		for _, dep := range listed.Deps {
			path, _, _ := strings.Cut(dep, " ") // A package that is compiled anew for these tests has a suffix.
			p.deps = append(p.deps, path)
		}
		packages = append(packages, p)
	}
	return packages, nil
}
