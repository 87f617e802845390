package cgroup

import (
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// counters keeps open the short files of a group that are read several times for each request.
// To open one costs ten times as much as to read it.
type counters struct {
	mu     sync.Mutex
	fds    map[string]int // fds has a descriptor for each file's name.
	closed bool
}

// read returns the contents of such a file, or nothing if it cannot be read. If c is nil, it keeps nothing open.
func (c *counters) read(dir, name string) string {
	if c == nil {
		return read(dir, name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return read(dir, name)
	}
	fd, ok := c.fds[name]
	if !ok {
		var err error
		if fd, err = unix.Open(filepath.Join(dir, name), unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
			return ""
		}
		c.fds[name] = fd
	}
	var text [512]byte
	n, _ := unix.Pread(fd, text[:], 0) // This fails once the group is gone.
	return string(text[:max(n, 0)])
}

func (c *counters) close() {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, fd := range c.fds {
		unix.Close(fd)
	}
	c.fds = nil
	c.closed = true
}

// Watched returns g for a caller that will often ask for MemoryUsed, OOMKilled or CPUTime. It keeps their files open until its Remove.
func (g Group) Watched() Group {
	g.counters = &counters{fds: map[string]int{}}
	return g
}
