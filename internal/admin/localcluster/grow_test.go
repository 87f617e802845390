package localcluster

import (
	"context"
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

func TestAGrowthDeletesOnlyWhatHasBeenMoved(t *testing.T) {
	for name, c := range map[string]struct {
		moved                     bool
		err                       error
		keepsRegistry, keepsStore bool
	}{
		"it fails":        {err: errors.New("no servers"), keepsRegistry: true, keepsStore: true},
		"it meets damage": {keepsStore: true},
		"it moves all":    {moved: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			lock, err := LockDir(dir)
			if err := errors.Join(err, os.MkdirAll(loneRegistry(dir), 0o700), os.MkdirAll(LoneStore(dir), 0o700)); err != nil {
				t.Fatal(err)
			}
			defer unix.Close(lock.fd)
			r := &run{Config: Config{Dir: dir}, lock: lock}
			r.Grow = func(context.Context, Config, *trust.Keys, []Process, bool) (bool, error) { return c.moved, c.err }
			if err := r.grow(t.Context()); !errors.Is(err, c.err) {
				t.Fatalf("the growth gave %v", err)
			}
			for folder, want := range map[string]bool{loneRegistry(dir): c.keepsRegistry, LoneStore(dir): c.keepsStore} {
				if _, err := os.Stat(folder); (err == nil) != want {
					t.Errorf("whether %s is kept is %v", folder, !want)
				}
			}
		})
	}
}
