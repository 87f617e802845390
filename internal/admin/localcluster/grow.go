package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

func loneDir(dir string) string { return filepath.Join(dir, slot{RoleNode, 1}.name()) }

// LoneStore returns the folder that is the store of a cluster of one node, unless that has --store.
func LoneStore(dir string) string { return filepath.Join(loneDir(dir), "store") }

// beginGrowth notes in the layout that a cluster of one node is to become one of several. It comes before reshape.
func (r *run) beginGrowth() error {
	if !r.layout.Served || r.layout.Nodes != 1 || r.Nodes == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	if err := r.CheckGrowth(ctx, r.keys, cmp.Or(r.layout.Store, LoneStore(r.Dir))); err != nil {
		return fmt.Errorf("the cluster in %s cannot grow: %w", r.Dir, err)
	}
	r.layout.Growing = true
	if r.layout.Flags == nil {
		r.layout.Flags = map[string]string{}
	}
	r.layout.Flags["nodes"] = strconv.Itoa(r.Nodes) // A start that follows an interruption must go on with this.
	return nil
}

// grow is the CatchUp of a cluster that is growing. Its first node keeps all its data until the others have that.
func (r *run) grow(ctx context.Context) error {
	moved, err := r.Grow(ctx, r.Config, r.keys, r.processes)
	if err != nil {
		return fmt.Errorf("grow the cluster: %w", err)
	}
	// The file "alone" keeps a node from starting with --join.
	err = errors.Join(os.RemoveAll(filepath.Join(loneDir(r.Dir), "alone")), os.RemoveAll(filepath.Join(loneDir(r.Dir), "registry")))
	if err != nil {
		return err
	}
	r.layout.Growing = false
	if err := r.saveLayout(); err != nil || !moved {
		return err
	}
	return os.RemoveAll(LoneStore(r.Dir))
}
