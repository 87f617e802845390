package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

func loneDir(dir string) string { return filepath.Join(dir, slot{RoleNode, 1}.name()) }

// LoneStore returns the folder that is the store of a cluster of one node, unless that has --store.
func LoneStore(dir string) string { return filepath.Join(loneDir(dir), "store") }

func loneRegistry(dir string) string { return filepath.Join(loneDir(dir), "registry") }

// beginGrowth notes in the layout that a cluster of one node is to become one of several. It comes before reshape.
// A start that goes on with a growth checks the store again, since the interruption may have left its disk unmounted.
func (r *run) beginGrowth() error {
	begins := r.layout.Served && !r.layout.joined() && r.joined()
	if !begins && !r.layout.Growing {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	proven, err := r.CheckGrowth(ctx, r.keys, loneRegistry(r.Dir), cmp.Or(r.layout.Store, LoneStore(r.Dir)))
	if err != nil {
		return fmt.Errorf("the cluster in %s cannot grow: %w", r.Dir, err)
	}
	if !begins {
		return nil // The growth's own rebuild may have left the node's registry behind, so the first verdict stands.
	}
	r.layout.Growing = true
	r.layout.Unproven = !proven
	if r.layout.Flags == nil {
		r.layout.Flags = map[string]string{}
	}
	r.layout.Flags["nodes"] = strconv.Itoa(r.Nodes) // A start that follows an interruption must go on with this.
	r.layout.Flags["routers"] = strconv.Itoa(r.Routers)
	return nil
}

// grow is the CatchUp of a cluster that is growing. Its first node keeps all its data until the others have that.
func (r *run) grow(ctx context.Context) error {
	moved, err := r.Grow(ctx, r.Config, r.keys, r.processes, !r.layout.Unproven)
	if err != nil {
		return fmt.Errorf("grow the cluster: %w", err)
	}
	// The file "alone" keeps a node from starting with --join.
	if err := os.RemoveAll(filepath.Join(loneDir(r.Dir), "alone")); err != nil {
		return err
	}
	r.layout.Growing = false
	r.layout.Unproven = false
	if err := r.saveLayout(); err != nil {
		return err
	}
	if err := os.RemoveAll(loneRegistry(r.Dir)); err != nil || !moved {
		return err
	}
	return os.RemoveAll(LoneStore(r.Dir))
}
