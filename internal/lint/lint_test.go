package lint

import (
	"bytes"
	"encoding/json"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/torpor-dev/torpor/"

type pkg struct {
	ImportPath, Name, Dir, Doc string
	GoFiles, Deps              []string
}

// packages lists our packages. Their Deps are transitive, and leave out what only tests import.
func packages(t *testing.T) (all []pkg) {
	out, err := exec.Command("go", "list", "-C", "../..", "-json=ImportPath,Name,Dir,Doc,GoFiles,Deps", "./...").Output()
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

// within reports whether a package is one of those named, or is below one.
func within(path string, names ...string) bool {
	path = strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/") + "/"
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(path, name+"/") })
}

func TestLayering(t *testing.T) {
	var (
		above   = []string{"node", "router", "guest", "mailbox", "placement", "daemon", "cluster", "client"}
		machine = []string{"sandbox", "volume", "wire"}
		storage = []string{"checkpoint", "store"}
	)
	rules := []struct {
		why         string
		from        []string
		only, never []string
	}{
		{why: "the nouns and the credentials are at the bottom", from: []string{"actor", "trust"}, only: []string{}},
		{why: "the protocol decides, and does no I/O", from: []string{"lease"}, only: []string{"actor"}},
		{why: "the simulator runs these, so they only decide", from: []string{"conduct", "mailbox", "placement", "schedule"}, only: []string{"actor", "placement", "schedule"}},
		{why: "a client needs none of the server", from: []string{"client"}, only: []string{"actor", "client", "agent/protocol", "agent/tree", "wait"}},
		{why: "the agent is in every checkpoint, so it stays small", from: []string{"agent", "cmd/torpor-agent"}, only: []string{"agent"}},
		{why: "the checker must not share the mistakes of what it checks", from: []string{"history"}, only: []string{"history", "actor"}},
		{why: "a guest's machine knows nothing of where its bytes go", from: machine, never: slices.Concat(above, storage, []string{"registry", "lease"})},
		{why: "checkpoints are runs of bytes, whoever made them", from: []string{"checkpoint"}, never: slices.Concat(above, machine, []string{"registry"})},
		{why: "the registry and the store only arbitrate and keep bytes", from: []string{"registry", "store"}, never: slices.Concat(above, machine)},
		{why: "a request passes through in one direction", from: []string{"node", "guest"}, never: []string{"router", "daemon", "cluster"}},
		{why: "a router never touches a guest", from: []string{"router", "mailbox", "placement"}, never: []string{"sandbox", "volume", "daemon", "cluster"}},
		{why: "`torpor up` knows its members only as processes", from: []string{"cluster"}, never: slices.Concat(machine, []string{"daemon", "node", "router", "registry"})},
	}
	all := packages(t)
	for _, rule := range rules {
		checked := false
		for _, p := range all {
			// A package such as storetest helps tests, which may reach anywhere.
			if !within(p.ImportPath, rule.from...) || strings.HasSuffix(p.Name, "test") {
				continue
			}
			checked = true
			for _, dep := range p.Deps {
				if strings.HasPrefix(dep, module) && (within(dep, rule.never...) || rule.only != nil && !within(dep, rule.only...)) {
					t.Errorf("%s depends on %s, but %s", p.ImportPath, dep, rule.why)
				}
			}
		}
		if !checked {
			t.Errorf("none of %q exists", rule.from)
		}
	}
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
				if imported.Path.Value == `"unsafe"` && !strings.HasSuffix(name, "_unsafe.go") {
					t.Errorf("%s imports unsafe: move that code to a file named *_unsafe.go", path)
				}
			}
		}
	}
}
