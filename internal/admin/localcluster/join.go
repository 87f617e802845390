package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

// JoinPath returns the path of the join file of the cluster in dir. It is beside the secret, where every process looks for it.
func JoinPath(dir string) string { return filepath.Join(dir, "join") }

// nameStores puts the layout's store servers in the join file. It keeps those that the operator has added.
func (r *run) nameStores() error {
	if !r.joined() {
		return nil // A node that stands alone has no join file.
	}
	if !r.layout.Served { // An earlier try may have had other servers, or another store.
		if err := os.Remove(JoinPath(r.Dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	var own roster.JoinFile
	for _, p := range (Info{Processes: r.processes}).Role(RoleStore) {
		own.Servers = append(own.Servers, actor.StoreServer{Name: p.Name, Addr: p.Addr})
	}
	return roster.AmendJoinFile(JoinPath(r.Dir), own)
}
