package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// tree is the repository's source. A bug names no file and no package, so code and tests may move.
type tree struct {
	root         string
	files        []string            // files has the path of every file, from the root.
	declarations []declaration       // declarations are those of the Go files that are not tests.
	testDirs     map[string][]string // testDirs maps "TestName" and "package.TestName" to the folders that have it.
}

// declaration is a function, or another declaration at the top of a file.
type declaration struct {
	file  string
	name  string // name is empty unless the declaration is a function.
	text  []byte // text is that of the whole file.
	words []word
}

// notSource has the folders that are built or fetched.
var notSource = []string{".git", "bin", "build", "node_modules"}

func readTree(root string) (*tree, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	t := &tree{root: root, testDirs: map[string][]string{}}
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notSource, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular() || name == ".git":
			return nil
		}
		t.files = append(t.files, name)
		if strings.HasSuffix(name, ".go") && !strings.HasPrefix(name, "journal/") {
			return t.readGoFile(name)
		}
		return nil
	})
	return t, err
}

// readGoFile notes a file's declarations, or its tests if it is a test file.
func (t *tree) readGoFile(name string) error {
	text, err := os.ReadFile(filepath.Join(t.root, name))
	if err != nil {
		return err
	}
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, name, text, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, decl := range file.Decls {
		var function string
		if f, ok := decl.(*ast.FuncDecl); ok {
			function = f.Name.Name
		}
		if !strings.HasSuffix(name, "_test.go") {
			start := positions.Position(decl.Pos()).Offset
			end := positions.Position(decl.End()).Offset
			words := split(string(text[start:end]), start)
			t.declarations = append(t.declarations, declaration{file: name, name: function, text: text, words: words})
		} else if strings.HasPrefix(function, "Test") {
			for _, test := range []string{function, file.Name.Name + "." + function} {
				t.testDirs[test] = append(t.testDirs[test], filepath.Dir(name))
			}
		}
	}
	return nil
}

// findTest returns the folder of a test, which is written as in bug.test.
func (t *tree) findTest(test string) (string, error) {
	function, _, _ := strings.Cut(test, "/")
	dirs := t.testDirs[function]
	if len(dirs) != 1 {
		return "", fmt.Errorf("exactly one package must have %s, and these do: %q", function, dirs)
	}
	return dirs[0], nil
}

// plant returns the name of the file that a bug belongs in, and its text with the bug.
// It looks for the bug's code as it is written, anywhere. If there is none, it looks in the bug's function for
// the same code with other names. Anywhere else, that would too often be other code of the same shape.
func (t *tree) plant(b bug) (file string, text []byte, err error) {
	if b.patchFile() != "" {
		return t.plantInPatch(b)
	}
	sound := split(b.sound, 0)
	for _, allowRenames := range []bool{false, true} {
		var files []string
		for _, d := range t.declarations {
			for _, m := range findAll(d.words, sound, allowRenames && d.name == b.in) {
				files = append(files, d.file)
				text = slices.Concat(d.text[:m.start], []byte(rename(b.broken, m.newNames)), d.text[m.end:])
			}
		}
		if len(files) == 1 {
			return files[0], text, nil
		}
		if len(files) > 1 {
			return "", nil, fmt.Errorf("the code that this bug replaces is in several places, so quote more of it: %q", files)
		}
	}
	return "", nil, fmt.Errorf("the code that this bug replaces has changed, so write the bug again for the new code: %s", b.sound)
}

// plantInPatch is plant for a bug in one of our patches.
func (t *tree) plantInPatch(b bug) (file string, text []byte, err error) {
	file = b.patchFile()
	text, err = os.ReadFile(filepath.Join(t.root, file))
	if err != nil {
		return "", nil, err
	}
	if n := bytes.Count(text, []byte(b.sound)); n != 1 {
		return "", nil, fmt.Errorf("%s has the code that this bug replaces %d times, so write the bug again: %s", file, n, b.sound)
	}
	return file, bytes.Replace(text, []byte(b.sound), []byte(b.broken), 1), nil
}
