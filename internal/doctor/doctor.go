// Package doctor examines a machine before Torpor runs on it, and says how to mend what is wrong.
//
// It asks the same questions as a node does when it starts, but goes on after the first
// fault, and adds those whose answers would show only under load or after a reboot.
package doctor

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/torpor-dev/torpor/internal/base"
	"github.com/torpor-dev/torpor/internal/sandbox"
	"github.com/torpor-dev/torpor/internal/store/seaweed"
	"github.com/torpor-dev/torpor/internal/volume"
)

// Config says what the machine is to run.
type Config struct {
	Roles []string // of "node", "store" and "registry"
	Bin   string   // the folder of the torpor program
	Dir   string   // need not exist yet
	// These are the node's.
	Workers       int
	Memory, Cache int64
}

// Status is the outcome of a check.
type Status string

// With a warning Torpor runs, but not as well as it could.
const (
	OK      Status = "ok"
	Warning Status = "warning"
	Fault   Status = "fault"
)

// Finding is the result of one check. Unless it is OK, Detail ends with how to mend it.
type Finding struct {
	Check  string `json:"check"`
	Status Status `json:"status"`
	Detail string `json:"detail"`
}

// warning is an error that is no fault.
type warning struct{ error }

func warnf(format string, args ...any) error { return warning{fmt.Errorf(format, args...)} }

// check returns what it found, or what is wrong.
type check func() (string, error)

func plain(found string, need func() error) check {
	return func() (string, error) { return found, need() }
}

// optional looks for a file that only some templates need.
func optional(find func(bin string) (string, error), bin string) check {
	return func() (string, error) {
		if _, err := find(bin); err != nil {
			return "", warning{err}
		}
		return "is beside torpor", nil
	}
}

func (c Config) has(role string) bool { return slices.Contains(c.Roles, role) }

// Examine makes every check. It changes nothing.
func Examine(c Config) (findings []Finding) {
	node := c.has("node")
	for _, row := range []struct {
		name    string
		applies bool
		check
	}{
		{"root", node, plain("yes", sandbox.CheckRoot)},
		{"processor", node, processor},
		{"kernel", node, kernel},
		{"namespaces", node, plain("user and network namespaces can be made", sandbox.CheckNamespaces)},
		{"seccomp", node, seccomp},
		{"userfaultfd", node, userfaults},
		{"fuse", node, plain("/dev/fuse opens", volume.CheckFUSE)},
		{"loop", node, plain("/dev/loop-control opens", volume.CheckLoop)},
		{"ext4", node, plain("can be mounted", volume.CheckExt4)},
		{"cgroups", node, cgroups},
		{"memory", node, c.memory},
		{"threads", node, c.threads},
		{"mappings", node, mappings},
		{"files", true, files},
		{"sandbox", node, plain("is beside torpor", func() error { return sandbox.CheckBuild(filepath.Join(c.Bin, "sandbox")) })},
		{"agent", node, optional(base.Agent, c.Bin)},
		{"base", node, optional(base.Files, c.Bin)},
		{"mke2fs", node, plain("is installed", volume.CheckMke2fs)},
		{"weed", c.has("store"), func() (string, error) { return seaweed.Program(c.Bin) }},
		{"file system", true, c.fileSystem},
		{"room", true, c.room},
		{"sync", true, c.sync},
	} {
		if !row.applies {
			continue
		}
		found, err := row.check()
		f := Finding{row.name, OK, found}
		if err != nil {
			f.Status, f.Detail = Fault, err.Error()
		}
		if errors.As(err, new(warning)) {
			f.Status = Warning
		}
		findings = append(findings, f)
	}
	return findings
}
