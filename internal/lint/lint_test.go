package lint

import (
	"bytes"
	"encoding/json"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const module = "github.com/torpor-dev/torpor/"

type pkg struct {
	ImportPath, Name, Dir, Doc string
	GoFiles, Imports, Deps     []string
}

// packages lists our packages. Imports are direct and Deps are transitive. Both leave out what only tests import.
func packages(t *testing.T) (all []pkg) {
	out, err := exec.Command("go", "list", "-C", "../..", "-json=ImportPath,Name,Dir,Doc,GoFiles,Imports,Deps", "./...").Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	for dec := json.NewDecoder(bytes.NewReader(out)); dec.More(); {
		var p pkg
		if err := dec.Decode(&p); err != nil {
			t.Fatal(err)
		}
		if len(p.GoFiles) > 0 {
			all = append(all, p)
		}
	}
	return all
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	for _, p := range packages(t) {
		if p.Doc == "" || p.Name != "main" && !strings.HasPrefix(p.Doc, "Package "+p.Name+" ") {
			t.Errorf("%s needs a comment that begins \"Package %s\"", p.ImportPath, p.Name)
		}
	}
}

func TestUnsafeIsEasyToFind(t *testing.T) {
	for _, p := range packages(t) {
		for _, name := range p.GoFiles {
			path := filepath.Join(p.Dir, name)
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
			if err != nil {
				t.Fatal(err)
			}
			for _, imported := range file.Imports {
				if imported.Path.Value == `"unsafe"` && !strings.HasSuffix(name, "_unsafe.go") && !isGenerated(name) {
					t.Errorf("%s imports unsafe: move that code to a file named *_unsafe.go", path)
				}
			}
		}
	}
}
