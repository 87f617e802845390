package registry

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/seen"
)

// ErrWentBack means that the registry has forgotten what it once told this client.
var ErrWentBack = errors.New("the registry has gone back in time, as if its members' disks had been put back: " +
	"run `torpor registry backup`, and restore that file")

// forgotten is the index of a witness that has caught the registry out. No growth of the log can hide that again.
const forgotten = math.MaxUint64

// witness remembers how far the registry's log has come. See package seen.
type witness struct {
	file string // may be empty

	mu    sync.Mutex
	point seen.Point
}

func (w *witness) load(dir string) {
	w.file = filepath.Join(dir, "registry-seen")
	text, _ := os.ReadFile(w.file) // without it, this witness knows nothing
	point, _, _ := strings.Cut(string(text), " ")
	if p := seen.Parse(point); sealed(p) == string(text) {
		w.point = p
	}
}

// sealed adds a checksum, or one rotten bit could accuse a sound registry for good.
func sealed(p seen.Point) string {
	return fmt.Sprintf("%s %08x", p, crc32.ChecksumIEEE([]byte(p.String())))
}

func (w *witness) furthest() seen.Point {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.point
}

// hear takes in the answer to a linearizable call, which began when the witness had seen before.
func (w *witness) hear(before, now seen.Point) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Registry != 0 && now.Registry == before.Registry && now.Index < before.Index {
		w.point.Index = forgotten
		return ErrWentBack
	}
	w.point = w.point.Then(now)
	return nil
}

// keep writes the file every second, and when ctx ends.
func (w *witness) keep(ctx context.Context) {
	var saved seen.Point
	for more := w.file != ""; more; {
		more = sleep(ctx, time.Second)
		if p := w.furthest(); p != saved && w.save(p) == nil {
			saved = p
		}
	}
}

// save overwrites in place, which needs no room on the disk, and is within one sector.
func (w *witness) save(p seen.Point) error {
	f, err := os.OpenFile(w.file, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteString(sealed(p))
	return errors.Join(err, f.Close())
}
