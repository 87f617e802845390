package cgroup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// serversPrefix begins the name of a group that Prioritize makes.
const serversPrefix = "torpor-servers-"

// serversWeight is how many ordinary threads the servers count as, together. It is the most that cgroup v2 allows.
// With 16, refusals were still late at times, and guests answered no sooner: see journal/starvation.md.
const serversWeight = 100

// Prioritize moves this process into a cgroup that gets processor time ahead of guests, and of other programs in
// and under the process's own cgroup. Without that, a node on a swamped machine waits seconds for a processor,
// and so refuses requests too late. The process's later children begin in the group too, except the sandboxes.
//
// All the servers of one cluster name the same dir, and so share one group, in which none can starve another.
// leave moves this process back, and removes the group if that has left it empty.
func Prioritize(dir string) (leave func(), err error) {
	own, err := Own()
	if err != nil {
		return nil, err
	}
	if err := own.Delegate(); err != nil {
		return nil, fmt.Errorf("delegate cgroup %s: %w", own.CPU, err)
	}
	servers := own.Child(fmt.Sprintf("%s%.8x", serversPrefix, sha256.Sum256([]byte(dir))))
	if err := os.Mkdir(servers.CPU, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("make a cgroup: %w", err)
	}
	leave = func() {
		// On v2 the process's old group can no longer hold processes, unless it is the root.
		if write(own.CPU, "cgroup.procs", os.Getpid()) != nil {
			_ = write(filepath.Join(own.CPU, leaf), "cgroup.procs", os.Getpid())
		}
		// This fails while other servers are in it. A store server's announcer ends a moment after that server.
		for tries := 0; unix.Rmdir(servers.CPU) == unix.EBUSY && tries < 100; tries++ {
			time.Sleep(10 * time.Millisecond)
		}
	}
	err = servers.SetWeight(serversWeight)
	if err == nil {
		err = write(servers.CPU, "cgroup.procs", os.Getpid())
	}
	if err != nil {
		leave()
		return nil, fmt.Errorf("join cgroup %s: %w", servers.CPU, err)
	}
	return leave, nil
}

// beforePrioritize returns the folder of the group that a process in dir was in before any call of Prioritize.
func beforePrioritize(dir string) string {
	if strings.HasPrefix(filepath.Base(dir), serversPrefix) {
		return filepath.Dir(dir)
	}
	return dir
}
