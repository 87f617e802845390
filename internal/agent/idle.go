package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// idleCheckLife is how long the result of one check serves all keepalives. A check reads all of /proc, so with one for
	// each stream the cost would grow with the square of the processes.
	idleCheckLife = 1500 * time.Millisecond
	// busyTicks is how much processor time, in hundredths of a second, idle processes may use between two checks.
	busyTicks = 5
)

// idleDetector decides, for keepalives, whether all the processes that somebody follows are only waiting for a request
// or for input. If so, their clients may hang up, let the actor sleep, and resume later. In doubt it says no.
type idleDetector struct {
	processes func() []*process

	// mu is taken before all other locks. The fields below describe the last check.
	mu       sync.Mutex
	at       time.Time
	idle     bool
	ticks    uint64 // The processes had used this much processor time in all.
	messages uint64 // Their streams had this many messages in all.
}

func (a *Agent) running() []*process {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.processes)
}

// check reports whether the processes wait for a client, and have had no output and little processor time since the
// last check.
func (i *idleDetector) check() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Since(i.at) < idleCheckLife {
		return i.idle
	}
	var ticks, messages uint64
	idle := true
	sessions := map[int][]task{}
	for _, t := range tasks() {
		sessions[t.session] = append(sessions[t.session], t)
	}
	for _, p := range i.processes() {
		count, followed := p.progress()
		if !followed {
			continue
		}
		session := sessions[p.PID]
		for _, t := range session {
			ticks += t.ticks
		}
		messages += count
		idle = idle && p.waitsForClient(session)
	}
	i.idle = idle && messages == i.messages && ticks-i.ticks <= busyTicks
	i.at = time.Now()
	i.ticks = ticks
	i.messages = messages
	return i.idle
}

// progress counts the messages of a process's streams that have a response.
func (p *process) progress() (messages uint64, followed bool) {
	for _, s := range p.readers() {
		s.mu.Lock()
		if s.reader != nil {
			messages += s.forgotten + uint64(len(s.messages))
			followed = true
		}
		s.mu.Unlock()
	}
	return messages, followed
}

// waitsForClient reports whether a process's session could be waiting for a client, and is not plainly waiting for anything else.
func (p *process) waitsForClient(session []task) bool {
	listening, connected := socketsOf(session)
	switch {
	case connected || slices.ContainsFunc(session, func(t task) bool { return t.name == "sleep" }):
		return false
	case listening:
		return true
	case p.terminal != nil:
		// A prompt or an editor reads key by key, and a shell turns that off to run a command.
		var keys bool
		_ = control(p.terminal, func(fd int) error {
			modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
			keys = err == nil && modes.Lflag&unix.ICANON == 0
			return nil
		})
		return keys
	}
	// The call succeeds as long as stdin is open.
	return p.input != nil && control(p.input.file, func(int) error { return nil }) == nil
}

// task is any process of the guest.
type task struct {
	dir     string
	name    string
	session int
	// ticks is the processor time of the task and of the children that it has waited for, in hundredths of a second.
	ticks uint64
}

// tasks lists the guest's processes, without the zombies.
func tasks() (all []task) {
	dirs, _ := filepath.Glob("/proc/[0-9]*") // Glob fails only for a bad pattern.
	for _, dir := range dirs {
		stat, _ := os.ReadFile(dir + "/stat") // The process may have ended.
		openParen := bytes.IndexByte(stat, '(')
		closeParen := bytes.LastIndexByte(stat, ')')
		// After the name, field 0 is the state, 3 is the session, and 11 to 14 are processor times.
		fields := strings.Fields(string(stat[closeParen+1:]))
		if openParen < 0 || closeParen < openParen || len(fields) < 15 || fields[0] == "Z" {
			continue
		}
		t := task{dir: dir, name: string(stat[openParen+1 : closeParen])}
		t.session, _ = strconv.Atoi(fields[3])
		for _, field := range fields[11:15] {
			n, _ := strconv.ParseUint(field, 10, 64)
			t.ticks += n
		}
		all = append(all, t)
	}
	return all
}

// socketsOf reports whether some tasks listen on TCP, and whether they have a connection to the outside, which sleep would reset.
func socketsOf(session []task) (listening, connected bool) {
	const stateEstablished, stateConnecting, stateListening = "01", "02", "0A"
	theirs := map[string]bool{}
	for _, t := range session {
		fds, _ := filepath.Glob(t.dir + "/fd/*")
		for _, fd := range fds {
			link, _ := os.Readlink(fd)
			theirs[link] = true
		}
	}
	for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		text, _ := os.ReadFile(table)
		for line := range strings.Lines(string(text)) {
			// Field 2 is the remote address, 3 is the state, and 9 is the inode.
			f := strings.Fields(line)
			if len(f) < 10 || !theirs["socket:["+f[9]+"]"] {
				continue
			}
			loopback := strings.Contains(f[2], "7F:") || strings.HasPrefix(f[2], strings.Repeat("0", 24)+"01000000:")
			listening = listening || f[3] == stateListening
			connected = connected || (f[3] == stateEstablished || f[3] == stateConnecting) && !loopback
		}
	}
	return listening, connected
}
