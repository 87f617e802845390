// Package fusefile shows a Device as a file, for a loop device to sit on.
//
//	kernel ─FUSE─► server process ─one socket for each file─► File.Serve ─► Device
//
// The server is a process of its own because one that both serves and uses a
// FUSE mount deadlocks when it forks or is killed. It keeps no data. Its death
// aborts the FUSE connection, which fails all I/O and so frees every waiter.
package fusefile

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Device holds a file's bytes. Offsets and lengths are multiples of 4 KiB. Calls are concurrent.
type Device interface {
	ReadAt(p []byte, off int64) error
	WriteAt(p []byte, off int64) error
	Discard(off, n int64) error
}

// maxTransfer bounds one read or write.
const maxTransfer = 1 << 20

type operation uint32

const (
	opRead operation = iota
	opWrite
	opDiscard
	opFailed // opFailed appears only in a reply.
)

// header begins a request, and is sent back to begin its reply. The data
// follows in a write's request and in a read's reply. Both ends are one
// program, so there is no version.
type header struct {
	op          operation
	tag         uint32 // tag pairs a reply with its request.
	off, length int64
}

const headerSize = 24

func (h header) isRequest() bool {
	return h.op < opFailed && h.off >= 0 && h.length >= 0 && (h.op == opDiscard || h.length <= maxTransfer)
}

func (h header) send(to stream, data []byte) error {
	b := make([]byte, 0, headerSize)
	b = binary.LittleEndian.AppendUint32(b, uint32(h.op))
	b = binary.LittleEndian.AppendUint32(b, h.tag)
	b = binary.LittleEndian.AppendUint64(b, uint64(h.off))
	b = binary.LittleEndian.AppendUint64(b, uint64(h.length))
	return to.write(b, data)
}

func receive(r io.Reader) (header, error) {
	var b [headerSize]byte
	_, err := io.ReadFull(r, b[:])
	return header{
		op:     operation(binary.LittleEndian.Uint32(b[0:])),
		tag:    binary.LittleEndian.Uint32(b[4:]),
		off:    int64(binary.LittleEndian.Uint64(b[8:])),
		length: int64(binary.LittleEndian.Uint64(b[16:])),
	}, err
}

// offer goes over the control socket, with the new file's own socket attached.
type offer struct {
	Node uint64 // Node is FUSE's id for the file. It is never used twice.
	Size uint64
}

// socketPair returns our end, and the end to give away.
func socketPair(kind int) (*net.UnixConn, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("make a socket pair: %w", err)
	}
	for _, fd := range fds {
		// With room for a whole transfer, the two ends need not take turns. This is only for speed.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, maxTransfer)
	}
	conn, err := adopt(fds[0])
	if err != nil {
		unix.Close(fds[1])
		return nil, nil, err
	}
	return conn, os.NewFile(uintptr(fds[1]), "socket"), nil
}

// adopt takes over a socket's descriptor.
func adopt(fd int) (*net.UnixConn, error) {
	f := os.NewFile(uintptr(fd), "socket")
	defer f.Close()
	conn, err := net.FileConn(f)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

func sendFD(conn *net.UnixConn, message []byte, fd int) error {
	_, _, err := conn.WriteMsgUnix(message, unix.UnixRights(fd), nil)
	return err
}

// receiveFD returns one message, and the descriptor that came with it, or -1.
func receiveFD(conn *net.UnixConn) ([]byte, int, error) {
	message := make([]byte, 1024)
	oob := make([]byte, unix.CmsgSpace(4))
	n, oobn, _, _, err := conn.ReadMsgUnix(message, oob)
	if err != nil {
		return nil, -1, err
	}
	if parts, _ := unix.ParseSocketControlMessage(oob[:oobn]); len(parts) == 1 {
		if fds, _ := unix.ParseUnixRights(&parts[0]); len(fds) == 1 {
			return message[:n], fds[0], nil
		}
	}
	return message[:n], -1, nil
}
