package agent

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A process that has ended may leave two kinds of children that hold its output open. A server never closes it. A filter, such as
// the tee of `exec > >(tee log)`, has yet to pass on what the process wrote. A filter shows by its input: that is a pipe
// to which nobody writes any longer, or only other filters do.
// So is that of `echo text | server &`, which is told apart by what a shell does to a job, or by its socket.

// pipeUser is a process, with the pipes that it has open, as /proc names them.
type pipeUser struct {
	stdin  string
	writes []string
	// isJob is set if it was started with &, or listens on a port.
	isJob bool
}

// pipeUsers lists the processes that read or write pipes. One that ends meanwhile may be left out.
func pipeUsers() (users []pipeUser) {
	listening := listeningSockets()
	folders, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range folders {
		var u pipeUser
		fds, _ := os.ReadDir(folder + "/fd")
		for _, fd := range fds {
			switch name, _ := os.Readlink(folder + "/fd/" + fd.Name()); {
			case !strings.HasPrefix(name, "pipe:"):
				u.isJob = u.isJob || listening[name]
			case fd.Name() == "0":
				u.stdin = name
			case isForWriting(folder + "/fdinfo/" + fd.Name()):
				u.writes = append(u.writes, name)
			}
		}
		if u.stdin != "" || len(u.writes) > 0 {
			// A shell with no terminal has a command that ends in & ignore these two.
			u.isJob = u.isJob || ignores(folder+"/status", syscall.SIGINT, syscall.SIGQUIT)
			users = append(users, u)
		}
	}
	return users
}

// listeningSockets returns the names that /proc has for the TCP sockets that listen.
func listeningSockets() map[string]bool {
	const state, inode, listens = 3, 9, "0A"
	names := map[string]bool{}
	for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		text, _ := os.ReadFile(table)
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); len(fields) > inode && fields[state] == listens {
				names["socket:["+fields[inode]+"]"] = true
			}
		}
	}
	return names
}

// ignores reads /proc/PID/status, and reports whether the process ignores all of the signals.
func ignores(status string, signals ...syscall.Signal) bool {
	ignored, _ := strconv.ParseUint(fieldOf(status, "SigIgn:"), 16, 64)
	return !slices.ContainsFunc(signals, func(sig syscall.Signal) bool { return ignored&(1<<(sig-1)) == 0 })
}

// fieldOf returns what follows a label, on its line of a file of /proc.
func fieldOf(path, label string) string {
	text, _ := os.ReadFile(path)
	_, value, _ := strings.Cut(string(text), label)
	value, _, _ = strings.Cut(value, "\n")
	return strings.TrimSpace(value)
}

// isForWriting reads a file of /proc/PID/fdinfo, whose flags are in octal.
func isForWriting(fdinfo string) bool {
	flags := fieldOf(fdinfo, "flags:")
	return strings.HasSuffix(flags, "1") || strings.HasSuffix(flags, "2")
}

// hasFilter reports whether a filter writes to a process's output. pipes names its stdin, stdout and stderr.
func hasFilter(users []pipeUser, pipes [3]string) bool {
	for {
		i := slices.IndexFunc(users, func(u pipeUser) bool {
			// A server shares its input with whatever has started it, and waits for it.
			rulesOut := func(other pipeUser) bool {
				return slices.Contains(other.writes, u.stdin) || other.isJob && other.stdin == u.stdin
			}
			return u.stdin != "" && u.stdin != pipes[0] && !slices.ContainsFunc(users, rulesOut)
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
