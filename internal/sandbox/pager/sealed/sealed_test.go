package sealed

import (
	"fmt"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoDescriptorOrMappingCanChangeTheFile(t *testing.T) {
	const size = 8192
	f, err := Make(size, func(to io.WriterAt) error {
		_, err := to.WriteAt([]byte("kept"), 4096)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	reopened, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", f.Descriptor().Fd()), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reopened.Close()
	mapping, err := unix.Mmap(int(f.Descriptor().Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(mapping)

	for _, file := range []*os.File{f.Descriptor(), reopened} {
		fd := int(file.Fd())
		_, wrote := file.WriteAt([]byte("lost"), 4096)
		_, mapped := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		for what, err := range map[string]error{
			"a write":            wrote,
			"a writable mapping": mapped,
			"a hole":             unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size),
			"a cut":              file.Truncate(0),
			"a lengthening":      file.Truncate(2 * size),
			"mprotect":           unix.Mprotect(mapping, unix.PROT_READ|unix.PROT_WRITE),
			"MADV_REMOVE":        unix.Madvise(mapping, unix.MADV_REMOVE),
		} {
			if err == nil {
				t.Fatalf("%s was allowed", what)
			}
		}
	}
	if got := string(mapping[4096:][:4]); got != "kept" {
		t.Errorf("the file holds %q", got)
	}
}
