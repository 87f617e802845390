package builds

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// Keeper moves builds between one node's folders and the store. It is safe for concurrent use.
type Keeper struct {
	Shelf
	// Installed is bin/sandbox, which may be read-only. Fetched is the node's own folder, for builds from the store.
	Installed, Fetched string

	builds sync.Map // builds has the *kept of each build, by name.
}

// kept is what a node knows of one build.
type kept struct {
	turn chan struct{} // turn has a value while the build is put or fetched, and guards the fields below.
	// stored is set once the store has been seen to have the build.
	stored bool
	// mustPut is set from the start of a put until one succeeds. A listing may show what a failed put has left.
	mustPut bool
}

// inTurn runs work alone among the calls for one build.
func (k *Keeper) inTurn(ctx context.Context, build string, work func(*kept) error) error {
	entry, _ := k.builds.LoadOrStore(build, &kept{turn: make(chan struct{}, 1)})
	b := entry.(*kept)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
		return work(b)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// isName reports whether a name can be that of a build's folder. One that begins with a dot is still being made.
func isName(build string) bool {
	return filepath.Base(build) == build && !strings.HasPrefix(build, ".")
}

// folderOf returns the folder in which the node has a build, or "".
func (k *Keeper) folderOf(build string) string {
	for _, parent := range []string{k.Installed, k.Fetched} {
		dir := filepath.Join(parent, build)
		if _, err := os.Stat(filepath.Join(dir, "launch")); err == nil && isName(build) {
			return dir
		}
	}
	return ""
}

// Local lists the builds that the node has.
func (k *Keeper) Local() (names []string) {
	for _, parent := range []string{k.Installed, k.Fetched} {
		entries, _ := os.ReadDir(parent) // Fetched is missing until the first fetch.
		for _, entry := range entries {
			if k.folderOf(entry.Name()) != "" && !slices.Contains(names, entry.Name()) {
				names = append(names, entry.Name())
			}
		}
	}
	return names
}

// Keep returns once the store has a build. It does no I/O if it has succeeded before.
// It does nothing for a build whose folder has been deleted, since a guest that still runs on it must be saved all the same.
func (k *Keeper) Keep(ctx context.Context, build string) error {
	return k.inTurn(ctx, build, func(b *kept) error { return k.keep(ctx, build, b) })
}

func (k *Keeper) keep(ctx context.Context, build string, b *kept) (err error) {
	if b.stored {
		return nil
	}
	dir := k.folderOf(build)
	if dir == "" {
		return nil
	}
	if !b.mustPut {
		_, err = k.Find(ctx, build)
		b.mustPut = errors.Is(err, ErrNotStored)
	}
	if b.mustPut {
		err = k.Put(ctx, build, dir)
	}
	if err != nil {
		return fmt.Errorf("keep sandbox build %s in the store: %w", build, err)
	}
	b.stored = true
	b.mustPut = false
	return nil
}

// Mend is Keep, but it looks at the store again, and reads one part. So it comes to find rot in a store that has only one copy.
func (k *Keeper) Mend(ctx context.Context, build string) error {
	// The look is out of turn, so that saves do not wait for it.
	found, err := k.Find(ctx, build)
	if err == nil {
		parts := found[0].Objects()
		_, err = k.read(ctx, parts[rand.N(len(parts))])
	}
	if !errors.Is(err, ErrNotStored) && !isLost(err) {
		return err
	}
	return k.inTurn(ctx, build, func(b *kept) error {
		b.stored = false
		b.mustPut = true
		return k.keep(ctx, build, b)
	})
}

// Obtain fetches a build, unless the node has it. The error is ErrNotStored if the store lacks it too.
func (k *Keeper) Obtain(ctx context.Context, build string) error {
	if !isName(build) {
		return ErrNotStored
	}
	return k.inTurn(ctx, build, func(*kept) error {
		if k.folderOf(build) != "" {
			return nil
		}
		dir := filepath.Join(k.Fetched, build)
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		return k.Fetch(ctx, build, dir)
	})
}

// Forget deletes the node's fetched copy of a retired build, and no longer takes the store to have it.
func (k *Keeper) Forget(ctx context.Context, build string) error {
	return k.inTurn(ctx, build, func(b *kept) error {
		b.stored = false
		return os.RemoveAll(filepath.Join(k.Fetched, build))
	})
}
