package pagecache

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestTheLeastRecentlyUsedIsCooled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget{Limit: 16 << 20}
		var cooled []int
		var files []*File
		for i := range 5 {
			files = append(files, b.Track(func() { cooled = append(cooled, i) }))
		}
		for _, i := range []int{0, 1, 2, 0, 0, 3} {
			files[i].Used(0, 4<<20)
			synctest.Wait()
		}
		files[3].Gone()
		files[4].Used(0, 4<<20)
		synctest.Wait()
		if !slices.Equal(cooled, []int{1}) {
			t.Errorf("cooled %v, want only file 1", cooled)
		}
	})
}

func TestAWriterCannotOutrunASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, disk := &Budget{Limit: 16 << 20}, make(chan struct{})
		written := 0
		go func() {
			for ; written < 100; written++ {
				b.Track(func() { <-disk }).Used(0, 4<<20)
			}
		}()
		if synctest.Wait(); written != 4 {
			t.Errorf("wrote %d files before it waited, want 4", written)
		}
		close(disk)
		if synctest.Wait(); written != 100 || b.bytes > b.Limit {
			t.Errorf("wrote %d files, and %d bytes are warm", written, b.bytes)
		}
	})
}
