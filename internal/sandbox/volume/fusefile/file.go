package fusefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
	"github.com/torpor-dev/torpor/internal/support/stack"
)

// ErrServerDied means that the server process is gone, and all its files with it.
var ErrServerDied = errors.New("the volume server has died")

// File is a Device that the server shows as a file.
type File struct {
	server *Server
	name   string
	conn   *net.UnixConn
	stream stream // stream reads and writes conn.
}

// Add makes a file whose name begins with label. It returns ErrServerDied if the server is gone.
func (s *Server) Add(label string, size int64) (*File, error) {
	conn, theirs, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	node := fuse.FUSE_ROOT_ID + s.files.Add(1)
	message, _ := binary.Append(nil, binary.LittleEndian, offer{Node: node, Size: uint64(size)})
	err = sendFD(s.control, message, int(theirs.Fd()))
	theirs.Close()
	if err == nil {
		_, err = conn.Read(message[:1])
	}
	if err != nil {
		conn.Close()
		if hungUp(s.control) {
			err = ErrServerDied
		}
		return nil, err
	}
	return &File{server: s, name: fmt.Sprintf("%s.%d", label, node), conn: conn, stream: streamOf(conn)}, nil
}

// Open returns the file's one descriptor. It is no os.File, because Go's poller would send FUSE a request.
func (f *File) Open() (fd int, err error) {
	mount, err := f.server.mount.SyscallConn()
	if err != nil {
		return -1, err
	}
	closed := mount.Control(func(dir uintptr) {
		if fd, err = unix.Openat(int(dir), f.name, unix.O_RDWR|unix.O_CLOEXEC, 0); err == nil {
			_ = unix.Unlinkat(int(dir), f.name, 0) // It only saves the kernel some memory.
		}
	})
	return fd, errors.Join(closed, err)
}

// Serve passes the file's I/O to dev, each request in its own goroutine, until
// the file is closed or the server dies. It does not wait for calls in progress.
func (f *File) Serve(dev Device) {
	for {
		h, err := receive(f.stream)
		if err != nil || !h.isRequest() {
			return
		}
		if h.op == opDiscard {
			go func() { f.reply(h, nil, dev.Discard(h.off, h.length)) }()
			continue
		}
		data, free := buffer.Get(int(h.length))
		if h.op == opRead {
			go func() {
				stack.Grow()
				f.reply(h, data, dev.ReadAt(data, h.off))
				free()
			}()
			continue
		}
		if _, err := io.ReadFull(f.stream, data); err != nil {
			return
		}
		go func() {
			f.reply(h, nil, dev.WriteAt(data, h.off))
			free()
		}()
	}
}

func (f *File) reply(h header, data []byte, err error) {
	if err != nil {
		h.op = opFailed
		data = nil
	}
	if h.send(f.stream, data) != nil {
		f.conn.Close()
	}
}

// Broken reports, without waiting for Serve to notice, whether the server has died or the file is closed.
func (f *File) Broken() bool { return hungUp(f.conn) }

// Close disconnects the file from its Device. From then on the server fails its
// reads and drops its writes, so whoever lets go of it last never waits for us.
func (f *File) Close() {
	// A child between fork and exec has a copy of the socket, so closing it is not enough.
	_ = f.conn.CloseWrite()
	_ = f.conn.CloseRead()
	f.conn.Close()
}

// hungUp reports, without waiting, whether either end of a socket has closed.
func hungUp(conn *net.UnixConn) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	var poll [1]unix.PollFd
	err = raw.Control(func(fd uintptr) {
		poll[0].Fd = int32(fd)
		for {
			if _, err := unix.Poll(poll[:], 0); err != unix.EINTR {
				return
			}
		}
	})
	return err != nil || poll[0].Revents&unix.POLLHUP != 0
}
