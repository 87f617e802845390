package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const page = 4096

// heap checks itself: each page's bytes follow from its place and its version. Version 0 is zeros.
var (
	heap     []byte
	versions []uint8
)

func word(pg, i int) uint64 {
	if versions[pg] == 0 {
		return 0
	}
	x := (uint64(pg)<<20 | uint64(i)<<8 | uint64(versions[pg])) * 0x9e3779b97f4a7c15
	return (x ^ x>>32) * 0xbf58476d1ce4e5b9
}

func rewrite(pg int) {
	versions[pg] = versions[pg]%255 + 1
	for i := 0; i < page; i += 8 {
		binary.LittleEndian.PutUint64(heap[pg*page+i:], word(pg, i))
	}
}

func verify(pg int, data []byte) {
	for i := 0; i < page; i += 8 {
		if binary.LittleEndian.Uint64(data[i:]) != word(pg, i) {
			panic(fmt.Sprintf("page %d is wrong at byte %d", pg, i))
		}
	}
}

// pages visits count random pages, in runs. a holds count, the length of a run and a seed.
// A fifth of the runs come from the seed, and the rest are the same each time.
func pages(a args, visit func(pg int)) any {
	count, run := a.int(0), a.int(1)
	same := rand.New(rand.NewPCG(0, 0))
	other := rand.New(rand.NewPCG(1, uint64(a.int(2))))
	for i := range count / run {
		from := same
		if i%5 == 0 {
			from = other
		}
		first := from.IntN(len(versions) - run + 1)
		for pg := first; pg < first+run; pg++ {
			visit(pg)
		}
	}
	return "ok"
}

func mmap(size int) []byte {
	return must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
}

func init() {
	// heap/MIB/STEP writes every STEPth page of a new heap.
	ops["heap"] = func(a args) any {
		heap, versions = mmap(a.int(0)<<20), make([]uint8, a.int(0)<<20/page)
		for pg := 0; pg < len(versions); pg += a.int(1) {
			rewrite(pg)
		}
		return "ok"
	}
	ops["read"] = func(a args) any { return pages(a, func(pg int) { verify(pg, heap[pg*page:]) }) }
	ops["write"] = func(a args) any { return pages(a, rewrite) }
	ops["free"] = func(a args) any {
		return pages(a, func(pg int) {
			check(unix.Madvise(heap[pg*page:][:page], unix.MADV_DONTNEED))
			versions[pg] = 0
		})
	}
	// pipe reads the pages through the kernel, and not by faults.
	ops["pipe"] = func(a args) any {
		r, w, err := os.Pipe()
		check(err)
		defer r.Close()
		defer w.Close()
		buf := make([]byte, page)
		return pages(a, func(pg int) {
			must(w.Write(heap[pg*page:][:page]))
			must(r.Read(buf))
			verify(pg, buf)
		})
	}
	ops["unmap"] = func(args) any {
		check(unix.Munmap(heap))
		heap, versions = nil, nil
		return "ok"
	}
	// verify/STEP checks every STEPth page, from several threads.
	ops["verify"] = func(a args) any {
		var wg sync.WaitGroup
		var wrong sync.Map
		for part := range 4 {
			wg.Go(func() {
				defer func() { wrong.Store(recover(), true) }()
				for pg := part * len(versions) / 4; pg < (part+1)*len(versions)/4; pg += a.int(0) {
					verify(pg, heap[pg*page:])
				}
			})
		}
		wg.Wait()
		for err := range wrong.Range {
			if err != nil {
				panic(err)
			}
		}
		return "ok"
	}
	// grow/MIB takes more memory, and keeps it.
	ops["grow"] = func(a args) any {
		more := mmap(a.int(0) << 20)
		for i := 0; i < len(more); i += page {
			more[i] = 1
		}
		return "ok"
	}
}
