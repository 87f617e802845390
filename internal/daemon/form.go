package daemon

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/torpor-dev/torpor/internal/daemon/catalog"
)

// A node's folder has a file that says in which of two forms it has served. They keep their data in different
// places, so a node that started in the other form would serve another cluster, or an empty one, under the same token.
const (
	joinedFile = "joined"
	aloneFile  = "alone"
)

// checkForm refuses a folder that has served in the other form.
func (d *daemon) checkForm(context.Context) error {
	other, problem := joinedFile, "is that of a node of a cluster: give --join"
	if len(d.Registry) > 0 {
		other, problem = aloneFile, "is that of a node that stands alone: leave --join out"
	}
	if _, err := os.Stat(filepath.Join(d.Dir, other)); d.dir != nil && err == nil {
		return fmt.Errorf("the folder %s %s, or choose another --dir", d.Dir, problem)
	}
	return nil
}

// recordForm comes just before the node serves, so a first start that fails may be tried again in either form.
// A node starts even if its disk is too full for the file, because it may be needed to delete actors.
func (d *daemon) recordForm(context.Context) error {
	if d.dir == nil {
		return nil
	}
	name := aloneFile
	if len(d.Registry) > 0 {
		name = joinedFile
	}
	// The old contents are not cut off first, so a crash leaves them.
	f, err := os.OpenFile(filepath.Join(d.Dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = f.Write(d.secretsMark())
		err = errors.Join(err, f.Sync(), f.Close(), d.dir.Sync())
	}
	if err != nil {
		d.Log.Warn("cannot note in this node's folder whether it has --join", "error", err)
	}
	return nil
}

// secretsMark is what that file holds. It tells secrets apart, and opens nothing.
// It is a hash, since no key that comes from the secret may be written to a disk.
func (d *daemon) secretsMark() []byte {
	sum := sha256.Sum256(d.Keys.Derive("mark of a node's folder"))
	return sum[:]
}

// refuseToFoundAgain stops a node that has served under this secret, if no node has ever started on the registry.
// The store servers that hold data may all be down, and then nothing else shows that the cluster exists.
func (d *daemon) refuseToFoundAgain(ctx context.Context) error {
	if d.dir == nil || d.Store != "" {
		return nil
	}
	if mark, _ := os.ReadFile(filepath.Join(d.Dir, joinedFile)); !bytes.Equal(mark, d.secretsMark()) {
		return nil
	}
	state, err := d.registry.Catalog().State(ctx)
	if err != nil || state.Generation != 0 {
		return err
	}
	return fmt.Errorf("%w: it is empty, and this node has served before. Run `torpor registry rebuild`, and start this node again. "+
		"To begin a new cluster instead, give it a new secret", catalog.ErrBehind)
}
