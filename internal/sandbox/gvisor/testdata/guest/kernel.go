package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// children are what the guest does when it is started with an argument.
var children = map[string]func(){
	"quit":   func() {},
	"tick":   func() { ops["tick"](nil); select {} },
	"own":    func() { check(os.Chown("/bin", 5, 5)) },
	"orphan": func() { check(exec.Command("/bin/guest", "quit").Start()) },
	"hoard":  func() { ops["grow"](args{"128"}); time.Sleep(time.Hour) },
	// This thread never blocks once the file exists. With its signals blocked, the Go runtime cannot move the loop to another.
	"touch-and-spin": func() {
		runtime.LockOSThread()
		all := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}
		check(unix.PthreadSigmask(unix.SIG_SETMASK, &all, nil))
		name := must(unix.BytePtrFromString("/spinning"))
		syscall.RawSyscall(unix.SYS_CREAT, uintptr(unsafe.Pointer(name)), 0o644, 0)
		for {
		}
	},
	"spin": func() {
		for {
		}
	},
}

// inFlight holds, by name, the reading ends of channels that have a message in them.
var inFlight = map[string]io.Reader{}

var message = bytes.Repeat([]byte("in flight "), 100)

func connect(host string, bind bool) (a, b net.Conn) {
	l := must(net.Listen("tcp", host+":0"))
	defer l.Close()
	var from net.Dialer
	if bind {
		from.LocalAddr = &net.TCPAddr{IP: l.Addr().(*net.TCPAddr).IP}
	}
	return must(from.Dial("tcp", l.Addr().String())), must(l.Accept())
}

func pty() (master, replica *os.File) {
	master = must(os.OpenFile("/dev/ptmx", os.O_RDWR, 0))
	check(unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	n := must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN))
	return master, must(os.OpenFile(fmt.Sprint("/dev/pts/", n), os.O_RDWR|unix.O_NOCTTY, 0))
}

// fork makes a child that only waits, which needs nothing from the Go runtime.
func fork() syscall.Errno {
	pid, _, errno := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0)
	for pid == 0 {
		syscall.RawSyscall(unix.SYS_PAUSE, 0, 0, 0)
	}
	return errno
}

var (
	writers []io.Writer
	ticks   atomic.Int64
)

func init() {
	ops["send"] = func(args) any {
		add := func(name string, w io.Writer, r io.Reader) {
			must(w.Write(message))
			writers, inFlight[name] = append(writers, w), r
		}
		for _, host := range []string{"127.0.0.1", "[::1]", "169.254.7.2"} {
			for _, bind := range []bool{false, true} { // they take different routes
				a, b := connect(host, bind)
				add(fmt.Sprint(host, " ", bind), a, b)
			}
		}
		r, w, err := os.Pipe()
		check(err)
		add("pipe", w, r)
		master, replica := pty()
		add("pty", replica, master)
		add("shm", must(os.Create("/dev/shm/file")), must(os.Open("/dev/shm/file")))
		return "ok"
	}
	// receive reads each message, and sends it again.
	ops["receive"] = func(args) any {
		for name, r := range inFlight {
			got := make([]byte, len(message))
			if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, message) {
				panic(fmt.Sprintf("%s: %v, %q", name, err, got))
			}
		}
		for _, w := range writers {
			must(w.Write(message))
		}
		return "ok"
	}
	ops["echo-end"] = func(args) any { return <-echoEnd }
	var outbound net.Conn
	ops["call"] = func(a args) any { outbound = must(net.Dial("tcp", "169.254.7.1:"+a[0])); return "ok" }
	ops["call-end"] = func(args) any { _, err := outbound.Read(make([]byte, 1)); return err }
	// churn leaves a loopback connection in TIME-WAIT, N times.
	ops["churn"] = func(a args) any {
		for range a.int(0) {
			c, s := connect("127.0.0.1", false)
			c.Close()
			io.Copy(io.Discard, s)
			s.Close()
		}
		return "ok"
	}
	// bomb forks until that fails.
	ops["bomb"] = func(args) any {
		for n := 0; ; n++ {
			if errno := fork(); errno != 0 || n == 300 {
				return fmt.Sprint(errno == unix.EAGAIN, " ", n)
			}
		}
	}
	ops["fork"] = func(args) any { return fork() }
	ops["run"] = func(a args) any { check(exec.Command("/bin/guest", a[0]).Run()); return "ok" }
	ops["spawn"] = func(a args) any { check(exec.Command("/bin/guest", a[0]).Start()); return "ok" }
	ops["processes"] = func(args) any { return len(must(filepath.Glob("/proc/[0-9]*"))) }
	// tick counts in the background, and adds a byte to /ticks each time.
	ops["tick"] = func(args) any {
		f := must(os.Create("/ticks"))
		go func() {
			for range time.Tick(time.Millisecond) {
				ticks.Add(1)
				must(f.WriteString("."))
			}
		}()
		return "ok"
	}
	ops["ticks"] = func(args) any { return ticks.Load() }
	ops["flags"] = func(args) any {
		_, flags, _ := strings.Cut(string(must(os.ReadFile("/proc/cpuinfo"))), "flags\t\t: ")
		flags, _, _ = strings.Cut(flags, "\n")
		return flags
	}
}
