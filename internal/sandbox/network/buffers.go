package network

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// buffers is what one outbound connection may hold. A guest can fill them all and leave them so.
type buffers struct {
	stack int64 // stack is the buffer in our own stack, each way.
	chunk int   // chunk is the most that leaves on one confirmation of the lease. As much again may wait behind it.
	loan  int   // loan is how much more than chunk may do so, as far as bulkMemory has room.
	// send and receive are in the host's kernel, which doubles them. Left to itself, it would allow many megabytes.
	send, receive int
}

// A guest's first maxLargeFlows connections get large buffers, so that a transfer is quick. Together, all of its
// connections hold at most about 170 MiB, and what they borrow of bulkMemory.
const maxLargeFlows = 16

var (
	largeBuffers = buffers{stack: egressBuffer, chunk: 128 << 10, loan: 896 << 10, send: 512 << 10, receive: 1 << 20}
	smallBuffers = buffers{stack: 64 << 10, chunk: 32 << 10, send: 32 << 10, receive: 64 << 10}
)

// setOn sets the sizes of a host socket's buffers.
func (b *buffers) setOn(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		setBuffer(int(fd), unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, b.send)
		setBuffer(int(fd), unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, b.receive)
	})
}

// setBuffer gets as much of size as this process is allowed. force is the option that only root may set, and ask is the
// ordinary one.
func setBuffer(fd, force, ask, size int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, force, size) != nil {
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, ask, size)
	}
}

// drain waits until both sides have taken their last bytes, so that a connection counts for as long as it holds any.
func (f *flow) drain() {
	for pause := time.Millisecond; f.ctx.Err() == nil; pause = min(2*pause, time.Second) {
		if !f.guest.endIsUndelivered() && unsentBytes(f.remote) <= 0 {
			return
		}
		wait.Sleep(f.ctx, pause)
	}
}

// unsentBytes returns what the host's kernel still holds for the other end of a connection.
func unsentBytes(c *net.TCPConn) (n int) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0
	}
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.State != unix.BPF_TCP_CLOSE {
			n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		}
	})
	return n
}
