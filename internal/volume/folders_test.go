package volume

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

const manyFolders = 640

// withFolders returns an image with a tree of folders.
func withFolders(t *testing.T, host *Host) *watched {
	disk := build(t, host, testSize)
	v := attach(t, host, disk, testSize)
	for i := range manyFolders {
		must(t, os.MkdirAll(in(v, fmt.Sprintf("tree/%d/%d", i/20, i)), 0o755))
	}
	return watch(cut(t, v, disk))
}

func TestFoldersAreReadAheadOfAWalk(t *testing.T) {
	host := newHost(t)
	disk := withFolders(t, host)
	v := attach(t, host, disk, testSize)
	v.ReadFoldersAhead(t.Context(), disk)
	// This sees every fourth folder, which is several of each window.
	for i := 0; i < manyFolders; i += 4 {
		_, err := os.ReadDir(in(v, fmt.Sprintf("tree/%d/%d", i/20, i)))
		must(t, err)
	}
	for deadline := time.Now().Add(2 * time.Minute); len(disk.counts()) < manyFolders*9/10; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("only %d blocks were read, of a tree of %d folders", len(disk.counts()), manyFolders)
		}
	}
	if v.FoldersAhead() < manyFolders/2*blockSize {
		t.Errorf("%d bytes are counted as read ahead", v.FoldersAhead())
	}
	v.ForgetCached()
	if v.FoldersAhead() != 0 {
		t.Errorf("%d bytes are counted after a drop", v.FoldersAhead())
	}
}

func TestADamagedFolderIsNotReadAhead(t *testing.T) {
	host := newHost(t)
	disk := withFolders(t, host)
	walk := func(v *Volume, skip string) {
		must(t, filepath.WalkDir(in(v, "tree"), func(_ string, d fs.DirEntry, err error) error {
			if err == nil && d.Name() == skip {
				return fs.SkipDir
			}
			return err
		}))
	}
	// The damaged block is the one that a walk reads only for the folder 300.
	v := attach(t, host, disk, testSize)
	walk(v, "300")
	before := disk.counts()
	walk(v, "")
	extra := slices.DeleteFunc(slices.Sorted(maps.Keys(disk.counts())), func(block uint32) bool { return before[block] > 0 })
	if len(extra) != 1 {
		t.Fatalf("the folder has the blocks %v", extra)
	}
	damaged := watch(disk.Disk)
	damaged.damaged = extra[0]
	v = attach(t, host, damaged, testSize)
	v.ReadFoldersAhead(t.Context(), damaged)
	walk(v, "300")
	must(t, v.Err())
}
