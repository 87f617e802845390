package main

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file changes the heap in each way that a process's memory can be changed.

// backing is the file in a tmpfs that is mapped as the heap's last quarter. Half of that is shared, and half is private.
var backing *os.File

func pageOf(pg int) []byte { return heap[pg*page:][:page:page] }

func addressOf(pg int) uintptr { return uintptr(unsafe.Pointer(&heap[pg*page])) }

func isInBacking(pg int) bool { return pg >= len(versions)/4*3 }

// nextBytes gives a page a new version, and returns what it must then hold.
func nextBytes(pg int) []byte {
	versions[pg] = versions[pg]%255 + 1
	data := make([]byte, page)
	for i := 0; i < page; i += 8 {
		binary.LittleEndian.PutUint64(data[i:], word(pg, i))
	}
	return data
}

// throughPipe has read take data from a pipe.
func throughPipe(data []byte, read func(fd int) (int, error)) {
	var ends [2]int
	check(unix.Pipe2(ends[:], unix.O_CLOEXEC))
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	must(unix.Write(ends[1], data))
	if n := must(read(ends[0])); n != len(data) {
		panic(fmt.Sprint("read ", n, " bytes"))
	}
}

// futexSet stores a word with FUTEX_WAKE_OP, whose operand has only 12 bits. So it clears the word, and sets each bit in turn.
func futexSet(at uintptr, value uint32) {
	const wakeOp, opOr, shifted = 5, 2, 8
	apply := func(op uintptr) {
		if _, _, errno := unix.Syscall6(unix.SYS_FUTEX, at, wakeOp, 0, 0, at, op); errno != 0 {
			panic(errno)
		}
	}
	apply(0)
	for bit := range uintptr(32) {
		if value>>bit&1 != 0 {
			apply((opOr|shifted)<<28 | bit<<12)
		}
	}
}

// waysToWrite each change one page. Several may run at once, on different pages.
var waysToWrite = map[string]func(pg int){
	"look":  func(int) {},
	"store": rewrite,
	"read": func(pg int) {
		throughPipe(nextBytes(pg), func(fd int) (int, error) { return unix.Read(fd, pageOf(pg)) })
	},
	// A pipe would fill the buffers one at a time, and a file fills them all at once.
	"readv": func(pg int) {
		fd := must(unix.MemfdCreate("source", unix.MFD_CLOEXEC))
		defer unix.Close(fd)
		must(unix.Write(fd, nextBytes(pg)))
		must(unix.Preadv(fd, [][]byte{pageOf(pg)[:100], pageOf(pg)[100:]}, 0))
	},
	"zero": func(pg int) {
		zero := must(os.Open("/dev/zero"))
		defer zero.Close()
		must(zero.Read(pageOf(pg)))
		versions[pg] = 0
	},
	"mem": func(pg int) {
		mem := must(os.OpenFile("/proc/self/mem", os.O_WRONLY, 0))
		defer mem.Close()
		must(mem.WriteAt(nextBytes(pg), int64(addressOf(pg))))
	},
	"futex": func(pg int) {
		data := nextBytes(pg)
		futexSet(addressOf(pg), binary.LittleEndian.Uint32(data))
		if binary.LittleEndian.Uint32(pageOf(pg)) != binary.LittleEndian.Uint32(data) {
			panic(fmt.Sprintf("page %d is wrong after a futex's operation", pg))
		}
		copy(pageOf(pg), data)
	},
	// The sentry reads the page first, which loads it and leaves its mapping as it was.
	"sent": func(pg int) {
		throughPipe(pageOf(pg), func(fd int) (int, error) { return unix.Read(fd, make([]byte, page)) })
		throughPipe(nextBytes(pg), func(fd int) (int, error) { return unix.Read(fd, pageOf(pg)) })
	},
	"protect": func(pg int) {
		check(unix.Mprotect(pageOf(pg), unix.PROT_READ))
		verify(pg, pageOf(pg))
		check(unix.Mprotect(pageOf(pg), unix.PROT_READ|unix.PROT_WRITE))
		rewrite(pg)
	},
	"lock": func(pg int) {
		check(unix.Mlock(pageOf(pg)))
		check(unix.Munlock(pageOf(pg)))
		rewrite(pg)
	},
	"free": func(pg int) {
		if !isInBacking(pg) {
			check(unix.Madvise(pageOf(pg), unix.MADV_DONTNEED))
			versions[pg] = 0
		}
	},
	// The page is read and written at another address, and moved back. Its own stays mapped meanwhile, so that nothing takes it.
	"remap": func(pg int) {
		if isInBacking(pg) {
			return
		}
		const flags = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
		here, away := unsafe.Pointer(&heap[pg*page]), mmap(page)
		must(unix.MremapPtr(here, page, unsafe.Pointer(&away[0]), page, flags))
		verify(pg, away)
		throughPipe(nextBytes(pg), func(fd int) (int, error) { return unix.Read(fd, away) })
		verify(pg, away)
		must(unix.MremapPtr(unsafe.Pointer(&away[0]), page, here, page, flags))
	},
	"tmpfs": func(pg int) {
		if first := len(versions) / 4 * 3; pg >= first && pg < len(versions)/8*7 {
			must(backing.WriteAt(nextBytes(pg), int64(pg-first)*page))
		}
	},
}

// trace has a child write the pages, as a debugger does. It stops this process's first thread meanwhile.
func trace(pgs []int) {
	cmd := exec.Command("/proc/self/exe", "tracer")
	in := must(cmd.StdinPipe())
	cmd.Stderr = os.Stderr
	check(cmd.Start())
	for _, pg := range pgs {
		check(binary.Write(in, binary.LittleEndian, uint64(addressOf(pg))))
		must(in.Write(nextBytes(pg)))
	}
	in.Close()
	check(cmd.Wait())
}

func tracer() {
	type change struct {
		At   uint64
		Data [page]byte
	}
	var changes []change
	for c := (change{}); binary.Read(os.Stdin, binary.LittleEndian, &c) == nil; {
		changes = append(changes, c)
	}
	runtime.LockOSThread()
	pid := os.Getppid()
	check(unix.PtraceSeize(pid))
	check(unix.PtraceInterrupt(pid))
	must(unix.Wait4(pid, nil, unix.WALL, nil))
	for i, c := range changes {
		if i%2 == 0 {
			must(unix.PtracePokeData(pid, uintptr(c.At), c.Data[:]))
			continue
		}
		local := []unix.Iovec{{Base: &c.Data[0], Len: page}}
		must(unix.ProcessVMWritev(pid, local, []unix.RemoteIovec{{Base: uintptr(c.At), Len: page}}, 0))
	}
	check(unix.PtraceDetach(pid))
}

func versionsSum() string { return strconv.Itoa(int(crc32.ChecksumIEEE(versions))) }

func init() {
	children["tracer"] = tracer
	// mixed/MIB makes a heap of private memory and of a file, and writes all of it but a few holes.
	ops["mixed"] = func(a args) any {
		size := a.int(0) << 20
		// No other mapping is put this low, so none can take the place of a page that has been moved away.
		const low = 1 << 42
		const readWrite = unix.PROT_READ | unix.PROT_WRITE
		at := must(unix.MmapPtr(-1, 0, unsafe.Add(nil, low), uintptr(size), readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED))
		heap, versions = unsafe.Slice((*byte)(at), size), make([]uint8, size/page)
		backing = os.NewFile(uintptr(must(unix.MemfdCreate("backing", 0))), "backing")
		check(backing.Truncate(int64(size / 4)))
		for i, flag := range []int{unix.MAP_SHARED, unix.MAP_PRIVATE} {
			must(unix.MmapPtr(int(backing.Fd()), int64(i*size/8), unsafe.Add(at, (6+i)*size/8), uintptr(size/8), readWrite, flag|unix.MAP_FIXED))
		}
		for pg := range versions {
			if pg%301 != 0 {
				rewrite(pg)
			}
		}
		return versionsSum()
	}
	// crash is change, and then an exit with no answer.
	ops["crash"] = func(a args) any {
		ops["change"](a)
		os.Exit(1)
		return nil
	}
	// versions returns a checksum of what the heap should hold.
	ops["versions"] = func(args) any { return versionsSum() }
	// change/COUNT/RUN/SEED/HOW changes pages from four threads. Each is read just before and just after.
	ops["change"] = func(a args) any {
		var shares [4][]int
		var all []int
		isPicked := map[int]bool{}
		scattered(a, func(pg int) {
			if !isPicked[pg] {
				isPicked[pg] = true
				shares[pg%4] = append(shares[pg%4], pg)
				all = append(all, pg)
			}
		})
		look := func() {
			for _, pg := range all {
				verify(pg, pageOf(pg))
			}
		}
		if a[3] == "trace" {
			look()
			trace(all)
			look()
			return versionsSum()
		}
		var wg sync.WaitGroup
		var wrong [len(shares)]any
		for i, share := range shares {
			wg.Go(func() {
				defer func() { wrong[i] = recover() }()
				for _, pg := range share {
					if pg%8 != 0 { // The others are written unread, while their neighbours are being mapped.
						verify(pg, pageOf(pg))
					}
					waysToWrite[a[3]](pg)
					verify(pg, pageOf(pg))
				}
			})
		}
		wg.Wait()
		for _, err := range wrong {
			if err != nil {
				panic(err)
			}
		}
		look()
		return versionsSum()
	}
}

// scattered is pages, with all the runs from the seed.
func scattered(a args, visit func(pg int)) {
	count, run := a.int(0), a.int(1)
	from := rand.New(rand.NewPCG(2, uint64(a.int(2))))
	for range count / run {
		first := from.IntN(len(versions) - run + 1)
		for pg := first; pg < first+run; pg++ {
			visit(pg)
		}
	}
}
