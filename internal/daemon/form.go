package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// A node's folder has an empty file that says in which of two forms it has served. They keep their data in different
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
	if err := errors.Join(os.WriteFile(filepath.Join(d.Dir, name), nil, 0o600), d.dir.Sync()); err != nil {
		d.Log.Warn("cannot note in this node's folder whether it has --join", "error", err)
	}
	return nil
}
