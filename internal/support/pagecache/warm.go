package pagecache

import (
	"os"

	"golang.org/x/sys/unix"
)

// Lacks reports whether the page cache is known to lack some of the n bytes at off in an open file.
func Lacks(fd int, off int64, n int) bool {
	pages := (off+int64(n)-1)/sector - off/sector + 1
	var cached unix.Cachestat_t
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(off), Len: uint64(n)}, &cached, 0)
	return err == nil && int64(cached.Cache) < pages
}

// ReadWarmInto is ReadInto for a file that may be in the page cache. If all the bytes are there, it spares the disk.
func ReadWarmInto(path string, buf []byte, off, n int) ([]byte, error) {
	return ReadInto(func(flags int) (*os.File, error) {
		file, err := Open(path, os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		if !Lacks(int(file.Fd()), int64(off), n) {
			NoReadAhead(file)
			return file, nil
		}
		file.Close()
		return Open(path, flags)
	}, buf, off, n)
}
