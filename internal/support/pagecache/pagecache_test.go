package pagecache

import (
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLeastRecentlyUsedIsCooled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget{Limit: 16 << 20}
		var evicted []int
		var files []*File
		for i := range 5 {
			files = append(files, b.Track(func() { evicted = append(evicted, i) }))
		}
		for _, i := range []int{0, 1, 2, 0, 0, 3} {
			files[i].Used(0, 4<<20)
			synctest.Wait()
		}
		files[3].Gone()
		files[4].Used(0, 4<<20)
		synctest.Wait()
		if !slices.Equal(evicted, []int{1}) {
			t.Errorf("cooled %v, want only file 1", evicted)
		}
	})
}

func TestAWriterCannotOutrunASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget{Limit: 16 << 20}
		disk := make(chan struct{})
		written := 0
		go func() {
			for ; written < 100; written++ {
				b.Track(func() { <-disk }).Used(0, 4<<20)
			}
		}()
		synctest.Wait()
		if written != 4 {
			t.Errorf("wrote %d files before it waited, want 4", written)
		}
		close(disk)
		synctest.Wait()
		if written != 100 || b.bytes > b.Limit {
			t.Errorf("wrote %d files, and %d bytes are warm", written, b.bytes)
		}
	})
}

func TestSmallFilesCannotOutrunASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = smallFile / 4
		b := &Budget{Limit: 16 << 20}
		disk := make(chan struct{})
		var written int64
		go func() {
			for ; written < 10*b.Limit; written += size {
				b.Track(func() { <-disk }).Used(0, size)
			}
		}()
		synctest.Wait()
		if want := b.Limit + smallFileGrace; written != want {
			t.Errorf("wrote %d bytes before it waited, want %d", written, want)
		}
		close(disk)
	})
}

func TestWritesReachTheDiskBeforeTheKernelWouldSendThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &Budget{Limit: 1 << 30}
		began := time.Now()
		writtenAt := make([][]time.Duration, 3)
		var mu sync.Mutex
		var files []*File
		for i := range writtenAt {
			files = append(files, b.TrackWritten(func(func(*os.File)) {
				mu.Lock()
				defer mu.Unlock()
				writtenAt[i] = append(writtenAt[i], time.Since(began))
			}))
		}
		for _, i := range []int{0, 1, 2, 1} {
			files[i].Wrote(0, 4<<20)
			time.Sleep(time.Second)
		}
		files[0].Gone()
		time.Sleep(time.Minute - 4*time.Second)
		files[2].Wrote(0, 1)
		files[1].Used(0, 1)
		time.Sleep(time.Minute)

		mu.Lock()
		defer mu.Unlock()
		want := [][]time.Duration{nil, {time.Second + writeAfter}, {2*time.Second + writeAfter, time.Minute + writeAfter}}
		if !reflect.DeepEqual(writtenAt, want) {
			t.Errorf("the files were written out at %v, want %v", writtenAt, want)
		}
	})
}
