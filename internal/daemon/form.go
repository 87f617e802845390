package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/torpor-dev/torpor/internal/catalog"
)

// A node's folder has a file that says in which of two forms it has served. They keep their data in different
// places, so a node that started in the other form would serve another cluster, or an empty one, under the same token.
const (
	joinedFile = "joined"
	aloneFile  = "alone"
)

// That file holds clusterLabel, the name of the cluster in which the node has last served, and a newline.
const clusterLabel = "cluster "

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
		_, err = f.WriteString(clusterLabel + d.registry.Identity() + "\n")
		err = errors.Join(err, f.Sync(), f.Close(), d.dir.Sync())
	}
	if err != nil {
		d.Log.Warn("cannot note in this node's folder whether it has --join", "error", err)
	}
	return nil
}

// refuseSecondCluster stops a node that has served, if another cluster has been founded on its registry. The node's join file may be
// missing, or may be the second cluster's. The secret plays no part, because it may have been changed since this node last ran.
func (d *daemon) refuseSecondCluster(ctx context.Context) error {
	if d.dir == nil || d.Store != "" {
		return nil
	}
	path := filepath.Join(d.Dir, joinedFile)
	contents, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// A file that is damaged or cannot be read names no cluster, but still shows that the node has served.
	own, named := strings.CutPrefix(string(contents), clusterLabel)
	own, complete := strings.CutSuffix(own, "\n")

	state, err := d.registry.Catalog().State(ctx)
	if err != nil {
		return err
	}
	// Only a rebuild raises the generation above 1. The operator has then chosen that cluster,
	// and a node that has served in a second one must be able to return to the first.
	mayBeOther := state.Generation == 0 || state.Generation == 1 && named && complete
	if mayBeOther && own != d.registry.Identity() {
		return fmt.Errorf("%w than the one in which this node has served: see \"A second cluster\" in docs/recovery.md. "+
			"If this node is meant to change clusters, delete %s", catalog.ErrForeign, path)
	}
	return nil
}
