package stock

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// An image is cut into objects of ObjectSize, of which Transfers move at once.
const (
	ObjectSize = 4 << 20
	Transfers  = 16
)

// object is a piece of one of an image's files.
type object struct {
	id   actor.PackID
	file string
	off  int64
	size int
}

// Size returns the bytes of the newest image. Each pause stores them all, and each wake fetches them all.
func (a *Actor) Size() (n int64) {
	for _, o := range a.image {
		n += int64(o.size)
	}
	return n
}

// upload puts the staged files in the store, as objects.
func (a *Actor) upload(ctx context.Context) error {
	files, err := os.ReadDir(a.staging())
	if err != nil {
		return err
	}
	a.saves++
	for _, f := range files {
		info, err := f.Info()
		if err != nil {
			return err
		}
		for off := int64(0); off < info.Size(); off += ObjectSize {
			id := actor.PackID{Owner: a.cfg.Owner, Fence: a.saves, N: uint32(len(a.image))}
			a.image = append(a.image, object{id, f.Name(), off, int(min(ObjectSize, info.Size()-off))})
		}
	}
	buffers := make(chan []byte, Transfers)
	for range Transfers {
		buffers <- make([]byte, ObjectSize+2*pack.Margin)
	}
	return transfer(ctx, a.image, func(ctx context.Context, o object) error {
		f, err := os.Open(filepath.Join(a.staging(), o.file))
		if err != nil {
			return err
		}
		defer f.Close()
		buf := <-buffers
		defer func() { buffers <- buf }()
		if _, err := io.ReadFull(io.NewSectionReader(f, o.off, int64(o.size)), buf[pack.Margin:][:o.size]); err != nil {
			return err
		}
		return a.cfg.Store.Put(ctx, o.id, pack.WrapInPlace(o.id, buf[:o.size+2*pack.Margin]))
	})
}

// download stages the image again. It writes through mappings, because write(2) lets only one thread into a file at a time.
func (a *Actor) download(ctx context.Context) error {
	sizes := map[string]int64{}
	maps := map[string][]byte{}
	for _, o := range a.image {
		sizes[o.file] += int64(o.size)
	}
	for name, size := range sizes {
		m, err := createMapped(filepath.Join(a.staging(), name), size)
		if err != nil {
			return err
		}
		defer func() { go unix.Munmap(m) }() // The wake need not wait for this.
		maps[name] = m
	}
	return transfer(ctx, a.image, func(ctx context.Context, o object) error {
		data, err := a.cfg.Store.Read(ctx, o.id, pack.Margin, o.size, nil)
		if err != nil {
			return err
		}
		to := maps[o.file][o.off:][:o.size]
		// An old kernel answers EINVAL, and the copy then faults the pages in.
		if err := unix.Madvise(to, unix.MADV_POPULATE_WRITE); err != nil && err != unix.EINVAL {
			return fmt.Errorf("find RAM for the image: %w", err)
		}
		copy(to, data)
		return nil
	})
}

func createMapped(path string, size int64) ([]byte, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(size); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// discard deletes the image from the store.
func (a *Actor) discard(ctx context.Context) error {
	err := transfer(ctx, a.image, func(ctx context.Context, o object) error {
		_, err := a.cfg.Store.Delete(ctx, o.id)
		return err
	})
	if err == nil {
		a.image = nil
	}
	return err
}

// transfer calls move for each object, Transfers at a time.
func transfer(ctx context.Context, objects []object, move func(context.Context, object) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(Transfers)
	for _, o := range objects {
		g.Go(func() error { return move(ctx, o) })
	}
	return g.Wait()
}
