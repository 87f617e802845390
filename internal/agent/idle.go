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
	// verdictLife is how long one judgement serves all keepalives. It reads all of /proc, so one for each stream would cost their square.
	verdictLife = 1500 * time.Millisecond
	// busyTicks is how much processor time, in hundredths of a second, idle processes may use between two judgements.
	busyTicks = 5
)

// idleness judges, for keepalives, whether all the processes that somebody follows are only waiting for
// a request or for input. If so, their clients may hang up, let the actor sleep, and resume later. In doubt it says no.
type idleness struct {
	processes func() []*process

	mu              sync.Mutex // taken before all others
	at              time.Time  // of the last judgement
	idle            bool
	ticks, messages uint64 // in all
}

func (a *Agent) running() []*process {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.processes)
}

func (i *idleness) judge() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Since(i.at) < verdictLife {
		return i.idle
	}
	var ticks, messages uint64
	idle, sessions := true, map[int][]task{}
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
		messages, idle = messages+count, idle && p.waits(session)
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
			messages = messages + s.forgotten + uint64(len(s.messages))
			followed = true
		}
		s.mu.Unlock()
	}
	return messages, followed
}

// waits reports whether a process's session could be waiting for a client, and is not plainly waiting for anything else.
func (p *process) waits(session []task) bool {
	listens, calls := socketsOf(session)
	switch {
	case calls || slices.ContainsFunc(session, func(t task) bool { return t.name == "sleep" }):
		return false
	case listens:
		return true
	case p.terminal != nil: // a prompt or an editor reads key by key, and a shell turns that off to run a command
		var keys bool
		_ = control(p.terminal, func(fd int) error {
			modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
			keys = err == nil && modes.Lflag&unix.ICANON == 0
			return nil
		})
		return keys
	}
	return p.input != nil && control(p.input.file, func(int) error { return nil }) == nil // it is still open
}

// task is any process of the guest.
type task struct {
	dir     string
	name    string
	session int
	ticks   uint64 // its children's too
}

func tasks() (all []task) {
	dirs, _ := filepath.Glob("/proc/[0-9]*") // the pattern is good
	for _, dir := range dirs {
		stat, _ := os.ReadFile(dir + "/stat") // it may have ended
		open := bytes.IndexByte(stat, '(')
		shut := bytes.LastIndexByte(stat, ')')
		fields := strings.Fields(string(stat[shut+1:]))
		if open < 0 || shut < open || len(fields) < 15 || fields[0] == "Z" {
			continue
		}
		t := task{dir: dir, name: string(stat[open+1 : shut])}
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
func socketsOf(session []task) (listens, calls bool) {
	const established, connecting, listening = "01", "02", "0A"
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
			f := strings.Fields(line)
			if len(f) < 10 || !theirs["socket:["+f[9]+"]"] {
				continue
			}
			loopback := strings.Contains(f[2], "7F:") || strings.HasPrefix(f[2], strings.Repeat("0", 24)+"01000000:")
			listens = listens || f[3] == listening
			calls = calls || (f[3] == established || f[3] == connecting) && !loopback
		}
	}
	return listens, calls
}
