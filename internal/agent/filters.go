package agent

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A process that has ended may leave two kinds of children that hold its output open. A server never closes it. A filter, such as
// the tee of `exec > >(tee log)`, has yet to pass on what the process wrote. A filter shows by its input: that is a pipe
// to which nobody writes any longer, or only other filters do.

// pipeUser is a process, with the pipes that it has open, as /proc names them.
type pipeUser struct {
	stdin  string
	writes []string
}

// pipeName returns the name that /proc has for an open pipe, or "" for any other file.
func pipeName(link string) string {
	name, _ := os.Readlink(link)
	if !strings.HasPrefix(name, "pipe:") {
		return ""
	}
	return name
}

// pipeUsers lists the processes that write to pipes. One that ends meanwhile may be left out.
func pipeUsers() (users []pipeUser) {
	folders, _ := filepath.Glob("/proc/[0-9]*/fd")
	for _, folder := range folders {
		u := pipeUser{stdin: pipeName(folder + "/0")}
		fds, _ := os.ReadDir(folder)
		for _, fd := range fds {
			if name := pipeName(folder + "/" + fd.Name()); name != "" && isForWriting(folder+"info/"+fd.Name()) {
				u.writes = append(u.writes, name)
			}
		}
		if len(u.writes) > 0 {
			users = append(users, u)
		}
	}
	return users
}

// isForWriting reads a file of /proc/PID/fdinfo, whose flags are in octal.
func isForWriting(fdinfo string) bool {
	text, _ := os.ReadFile(fdinfo)
	_, flags, _ := strings.Cut(string(text), "flags:")
	flags, _, _ = strings.Cut(flags, "\n")
	return strings.HasSuffix(flags, "1") || strings.HasSuffix(flags, "2")
}

// hasFilter reports whether a filter writes to a process's output. pipes names its stdin, stdout and stderr.
func hasFilter(users []pipeUser, pipes [3]string) bool {
	for {
		i := slices.IndexFunc(users, func(u pipeUser) bool {
			feeds := func(other pipeUser) bool { return slices.Contains(other.writes, u.stdin) }
			return u.stdin != "" && u.stdin != pipes[0] && !slices.ContainsFunc(users, feeds)
		})
		if i < 0 {
			return false
		}
		if slices.Contains(users[i].writes, pipes[1]) || slices.Contains(users[i].writes, pipes[2]) {
			return true
		}
		users = slices.Delete(users, i, i+1)
	}
}
