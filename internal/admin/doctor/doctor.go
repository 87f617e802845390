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

	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// Config says what the machine is to run.
type Config struct {
	Roles []string // Roles has some of "node", "store" and "registry".
	Bin   string   // Bin is the folder of the torpor program.
	Dir   string   // Dir is the folder for the data. It need not exist yet.

	// These are the node's --workers, --node-memory and --node-cache.
	Workers int
	Memory  int64
	Cache   int64
}

// Status is the outcome of a check.
type Status string

// These are the values of Status. With a warning Torpor runs, but not as well as it could. With a fault it is not fit to run.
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

// warning wraps an error that a check reports as a Warning, and not as a Fault.
type warning struct{ error }

func warnf(format string, args ...any) error { return warning{fmt.Errorf(format, args...)} }

// check returns what it found, or what is wrong.
type check func() (string, error)

// simpleCheck makes a check of a function that returns only an error. found is what the check says if all is well.
func simpleCheck(found string, need func() error) check {
	return func() (string, error) { return found, need() }
}

// optionalFile looks for a file that only some templates need.
func optionalFile(find func(bin string) (string, error), bin string) check {
	return func() (string, error) {
		if _, err := find(bin); err != nil {
			return "", warning{err}
		}
		return "is beside torpor", nil
	}
}

func (c Config) hasRole(role string) bool { return slices.Contains(c.Roles, role) }

// Examine makes every check. It changes nothing.
func Examine(c Config) (findings []Finding) {
	node := c.hasRole("node")
	for _, row := range []struct {
		name    string
		applies bool
		check
	}{
		{"root", node, simpleCheck("yes", gvisor.CheckRoot)},
		{"processor", node, processor},
		{"kernel", node, kernel},
		{"namespaces", node, simpleCheck("user and network namespaces can be made", gvisor.CheckNamespaces)},
		{"seccomp", node, seccomp},
		{"userfaultfd", node, userfaults},
		{"fuse", node, simpleCheck("/dev/fuse opens", volume.CheckFUSE)},
		{"loop", node, simpleCheck("/dev/loop-control opens", volume.CheckLoop)},
		{"ext4", node, simpleCheck("can be mounted", volume.CheckExt4)},
		{"cgroups", node, cgroups},
		{"memory", node, c.memory},
		{"threads", node, c.threads},
		{"mappings", node, mappings},
		{"files", true, openFiles},
		{"sandbox", node, simpleCheck("is beside torpor", func() error { return gvisor.CheckBuild(filepath.Join(c.Bin, "sandbox")) })},
		{"agent", node, optionalFile(base.Agent, c.Bin)},
		{"base", node, optionalFile(base.Files, c.Bin)},
		{"mke2fs", node, simpleCheck("is installed", volume.CheckMke2fs)},
		{"weed", c.hasRole("store"), func() (string, error) { return seaweed.Program(c.Bin) }},
		{"file system", true, c.fileSystem},
		{"room", true, c.freeSpace},
		{"sync", true, c.syncTime},
	} {
		if !row.applies {
			continue
		}
		found, err := row.check()
		f := Finding{Check: row.name, Status: OK, Detail: found}
		if err != nil {
			f.Status = Fault
			f.Detail = err.Error()
		}
		if errors.As(err, new(warning)) {
			f.Status = Warning
		}
		findings = append(findings, f)
	}
	return findings
}
