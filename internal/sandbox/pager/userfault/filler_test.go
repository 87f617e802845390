package userfault

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// A forget frees page tables. A copy that loses its table to that is told that its page exists.
func TestFillsSurviveForgetting(t *testing.T) {
	const tables, table = 16, 512 * pageSize
	fd, err := unix.MemfdCreate("memory", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "memory")
	defer file.Close()
	f, err := NewFiller(file)
	if (err == nil) != Available() {
		t.Fatal(err)
	} else if err != nil {
		return // this host has no fillers, and said so
	}
	defer f.Close()
	if err := f.Grow(tables * table); err != nil {
		t.Fatal(err)
	}

	var fills, forgets sync.WaitGroup
	var done atomic.Bool
	forgets.Go(func() {
		for !done.Load() {
			f.dropPageTables()
		}
	})
	page := bytes.Repeat([]byte{7}, pageSize)
	for part := range int64(tables) {
		fills.Go(func() {
			for off := part * table; off < (part+1)*table; off += pageSize {
				if err := f.Fill(page, off); err != nil {
					t.Errorf("fill at %d: %v", off, err)
					return
				}
			}
		})
	}
	fills.Wait()
	done.Store(true)
	forgets.Wait()

	all := make([]byte, tables*table)
	if _, err := file.ReadAt(all, 0); err != nil || bytes.Count(all, page[:1]) != len(all) {
		t.Errorf("the file is not all filled: %v", err)
	}
	if err := f.Fill(page, 0); err != unix.EEXIST {
		t.Errorf("a second fill of a page: %v", err)
	}
}
