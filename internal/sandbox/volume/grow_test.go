package volume

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAVolumeGrowsAndKeepsItsInodes(t *testing.T) {
	// Each 8 GiB takes another block of group descriptors, for which the bitmaps and inode tables must make way.
	for _, sizes := range [][]int64{{minSize, 64 << 20, 1<<30 + 8192}, {testSize, 20 << 30, 200 << 30}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			h := newHost(t)
			disk := build(t, h, sizes[0])
			inodes := map[string]uint64{}
			contents := map[string][]byte{}
			for _, size := range sizes {
				must(t, h.Grow(t.Context(), disk, size))
				before := disk.Counts()
				must(t, h.Grow(t.Context(), disk, size))
				if after := disk.Counts(); after.BytesWritten != before.BytesWritten {
					t.Errorf("to grow to %d again changed %+v to %+v", size, before, after)
				}

				v := attach(t, h, disk, size)
				var fs unix.Statfs_t
				must(t, unix.Fstatfs(int(v.Root.Fd()), &fs))
				if room := int64(fs.Blocks) * blockSize; room < size*9/10-slack {
					t.Errorf("a disk of %d bytes has room for %d", size, room)
				}
				var st unix.Stat_t
				for name, inode := range inodes {
					wantFile(t, in(v, name), contents[name])
					must(t, unix.Stat(in(v, name), &st))
					if st.Ino != inode {
						t.Errorf("%s had inode %d, and has %d", name, inode, st.Ino)
					}
				}
				for i := range 100 {
					name := fmt.Sprint(size, "-", i, "/file")
					contents[name] = random(20_000)
					must(t, os.Mkdir(in(v, size, "-", i), 0o755))
					must(t, os.WriteFile(in(v, name), contents[name], 0o644))
					must(t, unix.Stat(in(v, name), &st))
					inodes[name] = st.Ino
				}
				disk = cut(t, v, disk)
				disk.Clone().Fsck(t, size)
			}
			if disk.Stored() > 32<<20 {
				t.Errorf("%d bytes are stored", disk.Stored())
			}
		})
	}
}

func TestASmallVolumeGrowsEachTimeThatItIsFull(t *testing.T) {
	h := newHost(t)
	disk := build(t, h, 256<<20)
	for _, size := range []int64{384 << 20, 512 << 20, 1 << 30} {
		must(t, h.Grow(t.Context(), disk, size))
		v := attach(t, h, disk, size)
		filler, err := os.Create(in(v, size))
		must(t, err)
		if err := unix.Fallocate(int(filler.Fd()), 0, 0, size); err != unix.ENOSPC {
			t.Errorf("to fill %d bytes gave %v", size, err)
		}
		must(t, filler.Close())
		disk = cut(t, v, disk)
		disk.Clone().Fsck(t, size)
	}
}

func TestAVolumeThatCannotGrowIsLeftAsItWas(t *testing.T) {
	h := newHost(t)
	disk := build(t, h, 64<<20)
	// Only e2fsck, which runs last, looks at the folder's block.
	block := make([]byte, blockSize)
	for off := int64(0); off < 64<<20; off += blockSize {
		must(t, disk.ReadAt(block, off))
		if at := bytes.Index(block, []byte("hello")); at >= 0 {
			block[at] = 'j'
			must(t, disk.WriteAt(block, off))
		}
	}
	before := disk.Counts()
	if err := h.Grow(t.Context(), disk, 1<<30); !errors.Is(err, ErrNotGrown) || disk.Counts().BytesWritten != before.BytesWritten {
		t.Errorf("got %v, and %+v became %+v", err, before, disk.Counts())
	}
}
