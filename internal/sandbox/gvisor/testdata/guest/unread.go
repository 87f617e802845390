package main

import (
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

func init() {
	var conn *net.TCPConn
	ops["call-open"] = func(a args) any { conn = must(net.Dial("tcp", "169.254.7.1:"+a[0])).(*net.TCPConn); return "ok" }
	// A write would use up the one report of a reset that Linux makes.
	ops["call-write"] = func(args) any { _, err := conn.Write([]byte("x")); return err }
	ops["call-read"] = func(args) any {
		n, err := io.Copy(io.Discard, struct{ io.Reader }{conn})
		return fmt.Sprint(n, " ", err)
	}
	ops["call-hung-up"] = func(args) any {
		var fds [1]unix.PollFd
		check(must(conn.SyscallConn()).Control(func(fd uintptr) {
			fds[0].Fd = int32(fd)
			for _, err := unix.Poll(fds[:], 0); err == unix.EINTR; {
				_, err = unix.Poll(fds[:], 0)
			}
		}))
		return fds[0].Revents&(unix.POLLHUP|unix.POLLERR) != 0
	}
}
