// Package localcluster runs a whole cluster on one machine, as `torpor up` does, and
// lets tests find, signal and restart its processes.
//
// The cluster's folder holds:
//
//	secret        the join secret
//	secret.old-N  an earlier secret, from a change until the cluster has started with the new one
//	layout.json   the shape and the ports, which outlast a stop
//	cluster.json  the token, routers and processes; only while the cluster is up
//	lock          locked by `torpor up`
//	NAME/         one process's data, its log, and a lock that it holds; a router's has only its log
package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// These are the roles that a process can have.
const (
	RoleNode     = "node"
	RoleRegistry = "registry"
	RoleStore    = "store"
	RoleRouter   = "router"
)

// Info is the content of cluster.json.
type Info struct {
	Token     string    `json:"token"`   // Token is the admin's token.
	Routers   []string  `json:"routers"` // Routers has the URL of each process that only routes, or else of each node.
	Processes []Process `json:"processes"`
	// Host is an address of this machine that every process can reach.
	Host string `json:"host"`
	// PID is that of `torpor up`.
	PID int `json:"pid"`
}

// Process is one node, router, store server or registry member of the cluster.
type Process struct {
	Name   string   `json:"name"`
	Role   string   `json:"role"`
	PID    int      `json:"pid"`
	Dir    string   `json:"dir"`
	Router string   `json:"router"` // Router is the URL of the HTTP API of a node or a router. It is empty for other roles.
	Netns  string   `json:"netns"`  // Netns is its network namespace, if it has one. Its interface there is eth0.
	Argv   []string `json:"argv"`   // Argv is the command that starts it, and that can start it again.
	// Addr is the HOST:PORT at which the other processes reach it.
	Addr string `json:"addr"`
}

// Log returns the path of the process's log.
func (p Process) Log() string { return filepath.Join(p.Dir, "log") }

// Process finds a process by name.
func (i Info) Process(name string) (Process, bool) {
	at := slices.IndexFunc(i.Processes, func(p Process) bool { return p.Name == name })
	if at < 0 {
		return Process{}, false
	}
	return i.Processes[at], true
}

// Role returns the processes that have a role.
func (i Info) Role(role string) []Process {
	return slices.DeleteFunc(slices.Clone(i.Processes), func(p Process) bool { return p.Role != role })
}

// Doors returns the processes that clients are to call: those that only route, or else the nodes.
func (i Info) Doors() []Process {
	if routers := i.Role(RoleRouter); len(routers) > 0 {
		return routers
	}
	return i.Role(RoleNode)
}

// APIs returns every process that serves clients: those that only route, and then the nodes.
func (i Info) APIs() []Process { return slices.Concat(i.Role(RoleRouter), i.Role(RoleNode)) }

// IsCopyIn reports whether i, which was read from dir, describes the processes of another folder.
// A folder that has been renamed under its cluster is told from a copy by its locks.
//
// Preconditions: this process has locked none of the folders.
func (i Info) IsCopyIn(dir string) bool {
	return !slices.ContainsFunc(i.Processes, func(p Process) bool {
		own := filepath.Join(dir, p.Name)
		here, hereErr := os.Stat(own)
		named, err := os.Stat(p.Dir)
		return hereErr == nil && err == nil && os.SameFile(here, named) || lockHolder(own) != 0
	})
}

func infoPath(dir string) string { return filepath.Join(dir, "cluster.json") }

// SecretPath returns the path of the join secret of the cluster in dir.
func SecretPath(dir string) string { return filepath.Join(dir, "secret") }

// Read returns dir's cluster.json. The error is fs.ErrNotExist unless the cluster is up.
func Read(dir string) (info Info, err error) {
	err = readJSON(infoPath(dir), &info)
	return info, err
}

// Announce puts a process's new pid into dir's cluster.json, if there is one.
func Announce(dir, name string, pid int) error {
	return withInfoLock(dir, func() error {
		info, err := Read(dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		for i, p := range info.Processes {
			if p.Name == name && p.PID != pid {
				info.Processes[i].PID = pid
				return writeJSON(infoPath(dir), info)
			}
		}
		return nil
	})
}

// withInfoLock runs edit while no other process can edit cluster.json. Readers need no lock, because the file is replaced in one
// step.
func withInfoLock(dir string, edit func() error) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer d.Close()
	if err := unix.Flock(int(d.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", dir, err)
	}
	return edit()
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'))
}

// writeFile replaces a file durably and in one step, with mode 0600.
func writeFile(path string, data []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return renameDurably(f.Name(), path)
}

// renameDurably renames a file, and returns once the new name is synced.
func renameDurably(from, path string) error {
	if err := os.Rename(from, path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
