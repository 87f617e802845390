package lint

import (
	"slices"
	"strings"
	"testing"
)

// shortName is an import path without the module and without "internal/".
func shortName(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/")
}

// within reports whether a package is one of those named, or is below one.
func within(path string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(shortName(path)+"/", name+"/")
	})
}

// helpsTests reports whether a package, such as storetest, exists only for tests. Those may import anything.
func helpsTests(p pkg) bool {
	return strings.HasSuffix(p.Name, "test")
}

// A group is a folder whose packages may import one another, package actor, and what mayImport lists.
type group struct {
	folder    string
	mayImport []string
}

// groups is the import rule of CONTRIBUTING.md. A package belongs to the first group that contains it.
var groups = []group{
	{"actor", nil},
	{"agent", nil},
	{"support", nil},
	{"auth", nil},
	{"policy", nil},
	{"telemetry", []string{"policy", "support/wait"}},
	{"template", []string{"support", "auth", "agent/protocol", "agent/inode"}},
	{"nodelog", []string{"support"}},
	{"registry", []string{"support", "auth", "policy", "telemetry", "nodelog"}},
	{"storage", []string{"support", "auth", "policy", "telemetry"}},
	{"sandbox", []string{"support", "auth", "policy", "telemetry"}},
	{"node/instance", []string{"node", "policy", "telemetry", "storage", "sandbox", "support", "agent/protocol"}},
	{"node", []string{"policy", "telemetry", "support/wait"}},
	{"router", []string{"policy", "telemetry", "support/wait", "node/peer"}},
	{"gateway", []string{
		"router", "node/peer", "registry", "template", "auth", "policy", "telemetry", "support/wait", "support/textfile", "agent/protocol",
		"builder", "client",
	}},
	{"front", []string{"gateway", "client", "auth/token", "node/peer", "support/wait", "support/textfile"}},
	{"catalog", []string{"registry", "storage", "support"}},
	{"backup", []string{"catalog", "registry", "storage", "router", "node/peer", "auth", "policy", "telemetry", "support"}},
	{"service", []string{"catalog", "registry", "storage", "router", "node/peer", "admin/storecheck", "auth", "policy", "support"}},
	{"daemon", []string{
		"nodelog", "admin/storecheck", "catalog", "backup", "service",
		"gateway", "router", "node", "sandbox", "storage", "registry", "template", "telemetry", "policy", "auth", "support", "agent/protocol",
		"builder", "client",
	}},
	{"client", []string{"agent/protocol", "agent/tree", "support/wait", "support/textfile"}},
	{"builder", []string{"client", "template", "support", "agent/protocol", "agent/step"}},
	{"admin", []string{"client", "registry", "storage", "sandbox", "template", "auth", "policy", "support/wait", "support/textfile",
		"support/stopsignal"}},
	{"deploy", nil},
}

// unrestricted lists the folders whose packages may import anything. No group may import them.
var unrestricted = []string{"lab", "lint", "cmd", "test", "examples", "journal"}

func TestLayering(t *testing.T) {
	for _, p := range packages(t) {
		if within(p.ImportPath, unrestricted...) {
			continue
		}
		i := slices.IndexFunc(groups, func(g group) bool { return within(p.ImportPath, g.folder) })
		if i < 0 {
			t.Errorf("%s belongs to no group: move it into one, or add a group here and in CONTRIBUTING.md", p.ImportPath)
			continue
		}
		if helpsTests(p) {
			continue
		}
		allowed := append([]string{"actor", groups[i].folder}, groups[i].mayImport...)
		for _, imported := range p.Imports {
			if strings.HasPrefix(imported, module) && !within(imported, allowed...) {
				t.Errorf("%s imports %s, but its group may import only %q", p.ImportPath, imported, allowed)
			}
		}
	}
}

// These rules are stricter than those of the groups, and they also count what a package imports through others.
func TestFinerLayering(t *testing.T) {
	var (
		above = []string{
			"node", "router", "policy/mailbox", "policy/placement", "daemon", "catalog", "backup", "service", "admin/localcluster", "client",
		}
		deciders = []string{"policy/lifecycle", "policy/mailbox", "policy/placement", "policy/schedule"}
	)
	rules := []struct {
		why         string
		from        []string
		only, never []string
	}{
		{
			why:  "the shared types and the keys are at the bottom",
			from: []string{"actor", "auth/trust"},
			only: []string{},
		},
		{
			why:  "the protocol decides, and does no I/O",
			from: []string{"policy/ownership"},
			only: []string{"actor"},
		},
		{
			why:  "the simulator runs these, so they only decide",
			from: deciders,
			only: []string{"actor", "policy/placement", "policy/schedule"},
		},
		{
			why:  "the guest agent is in every checkpoint, so it stays small",
			from: []string{"agent", "cmd/torpor-agent"},
			only: []string{"agent"},
		},
		{
			why:  "the keeper is copied into the store server's source",
			from: []string{"nodelog/keeper", "nodelog/wire"},
			only: []string{"nodelog/wire"},
		},
		{
			why:  "the checker must not share the mistakes of what it checks",
			from: []string{"lab/checker"},
			only: []string{"lab/checker", "actor"},
		},
		{
			why:   "an actor's machine knows nothing of where its bytes go",
			from:  []string{"sandbox"},
			never: slices.Concat(above, []string{"storage", "registry", "policy/ownership"}),
		},
		{
			why:   "the registry and the store only arbitrate and keep bytes",
			from:  []string{"registry", "storage"},
			never: slices.Concat(above, []string{"sandbox"}),
		},
		{
			why:   "a router never touches a guest",
			from:  []string{"router", "node/peer"},
			never: []string{"sandbox", "storage", "node/instance"},
		},
		{
			why:   "`torpor up` knows a cluster only as processes",
			from:  []string{"admin/localcluster"},
			never: []string{"sandbox", "daemon", "catalog", "backup", "service", "node", "router", "registry"},
		},
	}
	all := packages(t)
	for _, rule := range rules {
		for _, name := range slices.Concat(rule.from, rule.only, rule.never) {
			if !slices.ContainsFunc(all, func(p pkg) bool { return within(p.ImportPath, name) }) {
				t.Errorf("a rule names %s, which does not exist", name)
			}
		}
		for _, p := range all {
			if !within(p.ImportPath, rule.from...) || helpsTests(p) {
				continue
			}
			for _, dep := range p.Deps {
				forbidden := within(dep, rule.never...) || rule.only != nil && !within(dep, rule.only...)
				if strings.HasPrefix(dep, module) && forbidden {
					t.Errorf("%s depends on %s, but %s", p.ImportPath, dep, rule.why)
				}
			}
		}
	}
}
