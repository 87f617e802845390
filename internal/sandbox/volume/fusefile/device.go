package fusefile

import (
	"encoding/binary"
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// These numbers are from linux/fuse.h.
const (
	fuseRead        = 15 // This is the opcode FUSE_READ.
	offOpcode       = 4
	offReadSize     = 56
	replyHeaderSize = 16
	// headerSpace is enough for any request's headers, and for any reply but a read's.
	headerSpace = 4096
)

// serveDevice answers /dev/fuse, each request in its own goroutine, until the connection is aborted.
//
// go-fuse has such a loop, but it keeps many threads blocked in read(2), each with a buffer
// of the largest size. This one waits in Go's poller, so one thread can do all of the server's work.
func serveDevice(device stream, fs fuse.RawFileSystem) {
	server := fuse.NewProtocolServer(fs, &fuse.MountOptions{
		DisableXAttrs:     true,
		MaxWrite:          maxTransfer,
		ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		// All of a loop device's I/O counts as background, and one file whose
		// Device has stalled must not use up a limit that the others share.
		MaxBackground: math.MaxUint16,
	})
	next := make([]byte, maxTransfer+headerSpace)
	for {
		n, err := device.Read(next)
		if err == unix.ENOENT { // The request was interrupted.
			continue
		} else if err != nil {
			return
		}
		request, free := buffer.Get(n)
		copy(request, next)
		go func() {
			defer free()
			answer(device, server, request)
		}()
	}
}

// answer handles one FUSE request, and writes its reply.
func answer(device stream, server *fuse.ProtocolServer, request []byte) {
	size := headerSpace
	if binary.NativeEndian.Uint32(request[offOpcode:]) == fuseRead {
		size = int(binary.NativeEndian.Uint32(request[offReadSize:]))
	}
	head := make([]byte, replyHeaderSize)
	body, free := buffer.Get(size)
	defer free()
	n, status := server.HandleRequest([][]byte{request}, [][]byte{head, body})
	if !status.Ok() {
		panic("cannot answer a FUSE request") // The server's death fails all I/O, and leaves none waiting.
	}
	if n > 0 { // Some requests take no reply.
		_ = device.write(head, body[:n-replyHeaderSize]) // It fails only if nobody waits any more.
	}
}
