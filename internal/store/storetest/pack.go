package storetest

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/store"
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

// Offsets of a needle's parts from the start of its pack, for Rot.
const (
	AtCookie = -20
	AtKey    = -12
	AtSize   = -6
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

// SmallDisk returns a folder on a file system of its own, which holds size bytes.
func SmallDisk(t testing.TB, size int) string {
	dir := t.TempDir()
	Must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", size)))
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}
