package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const mib = 1 << 20

// hog serves an attack that takes n steps, unless one fails. It lets go of nothing.
func hog(path string, step func(i int, r *http.Request) error) {
	handle(path, func(r *http.Request) (any, error) {
		for i := range number(r, "n") {
			if err := step(i, r); err != nil {
				return nil, fmt.Errorf("step %d: %w", i, err)
			}
		}
		return "done", nil
	})
}

var noise = sync.OnceValue(func() []byte {
	data := make([]byte, mib)
	rand.Read(data)
	return data
})

func create(path string) (int, error) {
	return syscall.Open(path, syscall.O_CREAT|syscall.O_WRONLY|syscall.O_APPEND, 0o644)
}

func grow(path string) error {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err == nil {
		_, err = f.Write(noise())
		f.Close()
	}
	return err
}

func mapPages(size, flags int) ([]byte, error) {
	return syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|flags)
}

func init() {
	syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 65536, Max: 65536})
	hog("/anonymous", func(int, *http.Request) error {
		pages, err := mapPages(mib, syscall.MAP_PRIVATE)
		copy(pages, noise())
		return err
	})
	hog("/tmpfs", func(int, *http.Request) error { return grow("/dev/shm/hog") })
	hog("/unmapped", func(i int, _ *http.Request) error {
		fd, err := create("/dev/shm/hog")
		for again := err == nil; again; again = err == syscall.EINTR {
			err = syscall.Fallocate(fd, 0, int64(i)*mib, mib)
		}
		return errors.Join(err, syscall.Close(fd))
	})
	hog("/disk", func(int, *http.Request) error { return grow("/hog") })
	handle("/forget", func(*http.Request) (any, error) { return "done", os.RemoveAll("/hog") })
	hog("/read", func(int, *http.Request) error {
		f, err := os.Open("/hog")
		for buf := make([]byte, mib); err == nil; {
			_, err = f.Read(buf)
		}
		return f.Close()
	})
	hog("/pipes", func(int, *http.Request) error {
		var ends [2]int
		if err := syscall.Pipe2(ends[:], syscall.O_NONBLOCK); err != nil {
			return err
		}
		syscall.Syscall(syscall.SYS_FCNTL, uintptr(ends[1]), syscall.F_SETPIPE_SZ, mib)
		_, err := syscall.Write(ends[1], noise())
		return err
	})
	hog("/sockets", func(int, *http.Request) error {
		ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
		if err == nil {
			_, err = syscall.Write(ends[0], noise())
		}
		return err
	})
	hog("/inodes", func(i int, _ *http.Request) error {
		return syscall.Symlink(string(bytes.Repeat([]byte("x"), 4000)), fmt.Sprintf("/dev/shm/%0250d", i))
	})
	hog("/xattrs", func(i int, _ *http.Request) error {
		path := fmt.Sprint("/dev/shm/", i/100) // With a folder for each attribute, inodes would run out first.
		return errors.Join(os.MkdirAll(path, 0o755), syscall.Setxattr(path, fmt.Sprint("user.hog", i), noise()[:60_000], 0))
	})
	hog("/files", func(i int, _ *http.Request) error {
		fd, err := create(fmt.Sprint("/", i))
		if err != nil {
			syscall.Close(lastFile) // The next request needs a free descriptor.
		}
		lastFile = fd
		return err
	})
	hog("/stdout", func(i int, _ *http.Request) error {
		for rest := noise(); len(rest) > 0; { // An os.File would hide an EAGAIN.
			n, err := syscall.Write(1+i%2, rest)
			if err != nil && err != syscall.EINTR {
				return err
			}
			rest = rest[max(n, 0):]
		}
		return nil
	})
	handle("/shout", func(*http.Request) (any, error) {
		go func() {
			for range 10_000 {
				syscall.Write(1, noise())
			}
		}()
		return "begun", nil
	})
	// After a sleep, the node serves the faults on the holes beside each page that was in use.
	hog("/sparse", func(int, *http.Request) error {
		pages, err := mapPages(2*mib, syscall.MAP_PRIVATE)
		if err == nil {
			for at := 0; at < len(pages); at += 64 * 4096 {
				pages[at] = 1
			}
			sparse = append(sparse, pages)
		}
		return err
	})
	hog("/faults", func(i int, _ *http.Request) error {
		for at := len(sparse[i]) - 1; at > 0; at -= 4096 { // It goes backwards, which nothing predicts.
			sparse[i][at] = 1
		}
		return syscall.Munmap(sparse[i])
	})
	hog("/connections", func(_ int, r *http.Request) error {
		c, err := dialNarrow(r)
		if err == nil {
			go func() {
				for range 8 {
					c.Write(noise())
				}
			}()
		}
		return err
	})
	hog("/unread", func(_ int, r *http.Request) error {
		c, err := dialNarrow(r)
		if err == nil {
			c.CloseWrite()
		}
		return err
	})
	hog("/queries", func(i int, _ *http.Request) error {
		c, err := resolver()
		if err == nil {
			domain := []string{"\x04wild", "\x04else"}[i%2]
			fmt.Fprintf(c, "\x00\x01\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x3f%063d\x05flood%s\x07example\x00\x00\x01\x00\x01", i, domain)
		}
		return err
	})
	hog("/spin", func(int, *http.Request) error {
		go func() {
			runtime.LockOSThread()
			for end := time.Now().Add(10 * time.Minute); time.Now().Before(end); {
			}
		}()
		return nil
	})
	handle("/fork", forkBomb)
	http.HandleFunc("/endless", func(w http.ResponseWriter, r *http.Request) {
		for range number(r, "n") {
			if _, err := w.Write(noise()); err != nil {
				return
			}
			poured.Add(1)
		}
	})
	handle("/poured", func(*http.Request) (any, error) { return poured.Load(), nil })
	// The answer is start, and then n MiB of more.
	http.HandleFunc("/raw", func(w http.ResponseWriter, r *http.Request) {
		c, _, _ := w.(http.Hijacker).Hijack()
		defer c.Close()
		c.Write([]byte(r.FormValue("start")))
		more := bytes.Repeat([]byte(r.FormValue("more")), mib/len(r.FormValue("more")))
		for range number(r, "n") {
			if _, err := c.Write(more); err != nil {
				return
			}
		}
	})
}

var (
	lastFile int
	sparse   [][]byte
	poured   atomic.Int64
	open     []net.Conn
	resolver = sync.OnceValues(func() (net.Conn, error) { return net.Dial("udp", "169.254.7.1:53") })
)

// dialNarrow keeps a connection that costs the guest as little as can be.
func dialNarrow(r *http.Request) (*net.TCPConn, error) {
	d := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10)
		})
	}}
	c, err := d.Dial("tcp", r.FormValue("to"))
	if err != nil {
		return nil, err
	}
	open = append(open, c)
	return c.(*net.TCPConn), nil
}

// forkBomb doubles its processes n times, and answers with how many there are once all have stopped trying.
func forkBomb(r *http.Request) (any, error) {
	shared, err := mapPages(4096, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	counts := (*[2]int64)(unsafe.Pointer(&shared[0]))
	spareThreads()
	runtime.LockOSThread()
	counts[0] = 1
	explode(number(r, "n"), &counts[0], &counts[1])
	for atomic.LoadInt64(&counts[1]) < atomic.LoadInt64(&counts[0]) {
		time.Sleep(10 * time.Millisecond)
	}
	return counts[1], nil
}

// spareThreads starts threads for Go to use later, because it exits if it cannot start one.
func spareThreads() {
	var all sync.WaitGroup
	all.Add(12)
	for range 12 {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			all.Done()
			all.Wait()
		}()
	}
	all.Wait()
}

// explode returns only in the first process. The others have none of Go's threads, so they may not call on them.
//
//go:nosplit
func explode(doublings int, born, settled *int64) {
	none, all := uint64(0), ^uint64(0)
	syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, 2, uintptr(unsafe.Pointer(&all)), 0, 8, 0, 0)
	child := false
	for range doublings {
		atomic.AddInt64(born, 1)
		if pid, _, errno := syscall.RawSyscall(syscall.SYS_FORK, 0, 0, 0); errno != 0 {
			atomic.AddInt64(born, -1)
		} else if pid == 0 {
			child = true
		}
	}
	for atomic.AddInt64(settled, 1); child; {
		syscall.RawSyscall(syscall.SYS_PAUSE, 0, 0, 0)
	}
	syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, 2, uintptr(unsafe.Pointer(&none)), 0, 8, 0, 0)
}
