package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A command's process group is not all of the command: `timeout`, a shell with job control and many test runners make groups of
// their own. So a command is its session, and whatever descends from that. A daemon has left both, and is not found.

// relative is a process, as /proc describes it.
type relative struct{ pid, parent, group, session int }

// allProcesses may leave out a process that begins or ends meanwhile.
func allProcesses() (all []relative) {
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		stat, _ := os.ReadFile(folder + "/stat")
		// The fields follow the program's name, which is in brackets and may hold any text. The first is the state.
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) < 4 {
			continue
		}
		var r relative
		r.pid, _ = strconv.Atoi(filepath.Base(folder))
		r.parent, _ = strconv.Atoi(fields[1])
		r.group, _ = strconv.Atoi(fields[2])
		r.session, _ = strconv.Atoi(fields[3])
		all = append(all, r)
	}
	return all
}

// family finds the processes of the command that leader began.
type family struct {
	leader   int
	terminal bool
	found    map[int]bool
}

func (c *child) family() *family { return &family{c.pid, c.terminal, map[int]bool{}} }

// findMore returns the members that no earlier call has.
func (f *family) findMore() (more []relative) {
	all := allProcesses()
	for before := -1; before < len(more); {
		before = len(more)
		for _, r := range all {
			if !f.found[r.pid] && (r.session == f.leader || f.found[r.parent]) && !f.spares(r) {
				f.found[r.pid] = true
				more = append(more, r)
			}
		}
	}
	return more
}

// spares reports whether a process is a job that was started with nohup, so that it would outlive its terminal.
func (f *family) spares(r relative) bool {
	return f.terminal && r.group != f.leader && ignores("/proc/"+strconv.Itoa(r.pid)+"/status", syscall.SIGHUP)
}

// killFamily kills a command. It looks before it kills, since the children of a dead process no longer show whose they were.
// It looks again until it finds nobody new, since a process may fork meanwhile.
func (c *child) killFamily() error {
	f := c.family()
	members := f.findMore()
	err := syscall.Kill(-c.pid, syscall.SIGKILL) // This is all that works without /proc.
	for ; len(members) > 0; members = f.findMore() {
		for _, r := range members {
			_ = syscall.Kill(r.pid, syscall.SIGKILL) // It may have ended.
		}
	}
	return err
}

// passOnFatalSignal follows the end of a child. If a signal that a client sent has ended it, the rest of its family
// gets that too. A child that handles the signal is left to end its own children.
func (c *child) passOnFatalSignal(status syscall.WaitStatus) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !status.Signaled() || status.Signal() != c.sent || c.sent == syscall.SIGKILL {
		return
	}
	// The same pid in the same session is taken for the same process.
	for _, r := range allProcesses() {
		wasMember := slices.ContainsFunc(c.signaled, func(old relative) bool { return old.pid == r.pid && old.session == r.session })
		if wasMember && r.group != c.pid {
			_ = syscall.Kill(r.pid, c.sent) // It may have ended.
		}
	}
}
