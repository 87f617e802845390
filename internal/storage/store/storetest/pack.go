package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// NewID returns the first pack of a new owner.
func NewID() actor.PackID {
	id := actor.PackID{Fence: 1}
	rand.Read(id.Owner[:])
	return id
}

// Pack returns the bytes of a test pack, which are always the same: its name, a newline, noise and a checksum. size is at least 128.
func Pack(id actor.PackID, size int) []byte {
	data := make([]byte, size-sha256.Size, size)
	mathrand.NewChaCha8(sha256.Sum256([]byte(id.String()))).Read(data)
	copy(data, store.Name(id)+"\n")
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// CheckPack is checkpoint.CheckPack for test packs.
func CheckPack(data []byte) (actor.PackID, error) {
	end := max(len(data)-sha256.Size, 0)
	name, _, _ := bytes.Cut(data, []byte("\n"))
	id, ok := store.ParseName(string(name))
	if sum := sha256.Sum256(data[:end]); !ok || !bytes.Equal(sum[:], data[end:]) {
		return id, errors.New("wrong checksum")
	}
	return id, nil
}

// Check returns a check that accepts only the whole of that pack.
func Check(id actor.PackID) func([]byte) error {
	return func(data []byte) error {
		got, err := CheckPack(data)
		if err == nil && got != id {
			return fmt.Errorf("this is pack %s", got)
		}
		return err
	}
}

// These are the offsets of a needle's parts from the start of its pack, for Rot.
const (
	AtCookie = -20
	AtKey    = -12
	AtSize   = -6
	AtLength = -4
	AtData   = 100
)

// Rot flips a bit of the last copy of a pack in a file, at off bytes from the pack's start.
func Rot(t testing.TB, path string, id actor.PackID, off int) {
	t.Helper()
	data, err := os.ReadFile(path)
	Must(t, err)
	start := bytes.LastIndex(data, []byte(store.Name(id)+"\n"))
	if start < 0 {
		t.Fatalf("pack %s is not in %s", id, path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	Must(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte{data[start+off] ^ 1}, int64(start+off))
	Must(t, err)
}

// Writers put packs of random sizes until they are stopped, and keep note of what was acknowledged.
type Writers struct {
	stop chan struct{}
	wg   sync.WaitGroup

	mu     sync.Mutex
	acked  []actor.PackID
	failed []error
}

// Write starts four writers.
func Write(t testing.TB, put func(context.Context, actor.PackID, []byte) error) *Writers {
	w := &Writers{stop: make(chan struct{})}
	for range 4 {
		w.wg.Go(func() {
			for {
				select {
				case <-w.stop:
					return
				case <-t.Context().Done():
					return
				case <-time.After(5 * time.Millisecond):
				}
				id := NewID()
				err := put(t.Context(), id, Pack(id, 128+mathrand.N(64<<10)))
				w.mu.Lock()
				if err == nil {
					w.acked = append(w.acked, id)
				} else {
					w.failed = append(w.failed, err)
				}
				w.mu.Unlock()
			}
		})
	}
	t.Cleanup(w.wg.Wait)
	return w
}

// Await waits until n more packs have been acknowledged.
func (w *Writers) Await(t testing.TB, n int) {
	t.Helper()
	want := len(w.Acked()) + n
	Eventually(t, func() error {
		if got := len(w.Acked()); got < want {
			return fmt.Errorf("%d packs of %d have been put", got, want)
		}
		return nil
	})
}

// Acked returns the packs that have been acknowledged so far.
func (w *Writers) Acked() []actor.PackID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.acked)
}

// Stop returns the packs that were acknowledged, and the errors of the others.
func (w *Writers) Stop() ([]actor.PackID, error) {
	close(w.stop)
	w.wg.Wait()
	return w.acked, errors.Join(w.failed...)
}
