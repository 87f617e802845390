// Package roster keeps the list of store servers in a folder, so that a process can find the store with no registry to ask.
//
// Every node and every etcd member keeps such a list, and brings it up to date whenever the registry's list changes.
// Every store server keeps one too, which a Search can read from another machine.
package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

const fileName = "store-servers.json"

// file is the content of a roster's file.
type file struct {
	Saved   time.Time
	Servers []actor.StoreServer
}

// read returns the zero file if dir has no list.
func read(dir string) (file, error) {
	var f file
	path := filepath.Join(dir, fileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &f)
	}
	if err != nil {
		return file{}, fmt.Errorf("read the list of store servers in %s: %w", path, err)
	}
	return f, nil
}

// Load returns the servers that were last saved in dir, or nil if none were.
func Load(dir string) ([]actor.StoreServer, error) {
	f, err := read(dir)
	return f.Servers, err
}

// Newest returns the servers that were last saved in any of dirs, or nil if none were. It passes over files that it cannot read.
func Newest(dirs ...string) []actor.StoreServer {
	var newest file
	for _, dir := range dirs {
		f, err := read(dir)
		if err == nil && f.Saved.After(newest.Saved) {
			newest = f
		}
	}
	return newest.Servers
}

// Union returns the servers that any of the lists has. Of two with one name or one address, it takes the one from the earlier list.
func Union(lists ...[]actor.StoreServer) []actor.StoreServer {
	var all []actor.StoreServer
	names := map[string]bool{}
	addrs := map[string]bool{}
	for _, s := range slices.Concat(lists...) {
		if names[s.Name] || addrs[s.Addr] {
			continue
		}
		names[s.Name] = true
		addrs[s.Addr] = true
		all = append(all, s)
	}
	return all
}

// Save writes the list to dir, and returns once it is synced. It ignores an empty list, which is what a registry gives
// after it has lost its data.
func Save(dir string, servers []actor.StoreServer) error {
	last, _ := Load(dir) // A damaged file is replaced.
	if len(servers) == 0 || slices.Equal(last, servers) {
		return nil
	}
	data, err := json.Marshal(file{Saved: time.Now(), Servers: servers})
	if err != nil {
		return err
	}
	path := filepath.Join(dir, fileName)
	if err := replace(path, data); err != nil {
		return fmt.Errorf("save the list of store servers in %s: %w", path, err)
	}
	return nil
}

// replace changes a file's contents atomically, and syncs it.
func replace(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	if err := syncPath(path + ".new"); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// Open returns a client of the servers that asks no registry. The caller closes it.
func Open(keys *trust.Keys, servers []actor.StoreServer, log *slog.Logger) *replica.Store {
	st := replica.New(keys, "", log)
	st.SetServers(servers)
	return st
}
