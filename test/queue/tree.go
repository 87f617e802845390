package main

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A test is a test, a fuzz target or an example.
type test struct{ dir, name string }

// String returns the test's name in the table and in the rules.
func (t test) String() string { return t.dir + " " + t.name }

// A tree is what the choice of affected tests knows of the source. Packages are named by their folders.
type tree struct {
	packages []testPackage
	// imports has our own packages that each package imports, and testImports those that its tests do.
	imports, testImports map[string][]string
	testFiles            map[string]testFile // testFiles is indexed by path.
	planted              []plantedBug
}

type testFile struct {
	text      string
	functions map[string]string
}

// A plantedBug is one of test/planted. Its file is empty if its code has been changed.
type plantedBug struct {
	file    string
	catcher test
}

// readTree reads the source in the current folder.
func readTree(ctx context.Context, packages []testPackage) (*tree, error) {
	t := &tree{packages: packages, imports: map[string][]string{}, testImports: map[string][]string{}, testFiles: map[string]testFile{}}
	const format = `{{.ImportPath}}|{{join .Imports " "}}|{{join .TestImports " "}} {{join .XTestImports " "}}`
	graph, err := output(ctx, "go", "list", "-f", format, "./...")
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(graph) {
		fields := strings.Split(line, "|")
		dir := strings.TrimPrefix(fields[0], module+"/")
		t.imports[dir], t.testImports[dir] = ourFolders(fields[1]), ourFolders(fields[2])
	}

	for _, p := range packages {
		paths, _ := filepath.Glob(filepath.Join(p.dir, "*_test.go")) // It fails only for a bad pattern.
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			t.testFiles[path] = testFile{string(text), functionsIn(string(text))}
		}
	}

	bugs, err := output(ctx, "go", "run", "./test/planted", "-list")
	for line := range strings.Lines(bugs) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		t.planted = append(t.planted, plantedBug{file: fields[0], catcher: test{fields[1], fields[2]}})
	}
	return t, err
}

// ourFolders returns the folders of those import paths in a list that are of this module.
func ourFolders(list string) (dirs []string) {
	for _, path := range strings.Fields(list) {
		if dir, ours := strings.CutPrefix(path, module+"/"); ours {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// packageOf returns the nearest package above a file, which may embed it or read it. It returns "" if there is none.
func (t *tree) packageOf(file string) string {
	for dir := filepath.Dir(file); dir != "."; dir = filepath.Dir(dir) {
		if _, isPackage := t.imports[dir]; isPackage {
			return dir
		}
	}
	return ""
}

// importers returns the changed packages and all that import them, each with the fewest imports that lead to a changed one.
func (t *tree) importers(changed []string) map[string]int {
	distance := map[string]int{}
	for step, found := 0, changed; len(found) > 0; step++ {
		for _, dir := range found {
			distance[dir] = step
		}
		var next []string
		for dir, imports := range t.imports {
			if _, seen := distance[dir]; !seen && containsAny(imports, found) {
				next = append(next, dir)
			}
		}
		found = next
	}
	return distance
}

func containsAny(list, wanted []string) bool {
	return slices.ContainsFunc(wanted, func(s string) bool { return slices.Contains(list, s) })
}
