package fusefile

import (
	"bytes"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// oddDevice fails the reads at odd offsets, and leaves their buffers as they were.
type oddDevice struct{}

func (oddDevice) WriteAt([]byte, int64) error { return nil }
func (oddDevice) Discard(_, _ int64) error    { return nil }
func (oddDevice) ReadAt(p []byte, off int64) error {
	if off%2 != 0 {
		return os.ErrInvalid
	}
	clear(p)
	return nil
}

// FuzzRequests sends a File what no kernel would ask of its server.
func FuzzRequests(f *testing.F) {
	f.Add(uint32(opRead), int64(0), int64(8192), []byte{})
	f.Add(uint32(opRead), int64(1), int64(8192), []byte{})
	f.Add(uint32(opWrite), int64(4096), int64(3), []byte("abc"))
	f.Add(uint32(opRead), int64(0), int64(1<<62), []byte{})
	f.Add(uint32(opWrite), int64(0), int64(-1), []byte{})
	f.Fuzz(func(t *testing.T, op uint32, off, length int64, rest []byte) {
		anothers := bytes.Repeat([]byte{0xEE}, 32) // longer than a header
		buf, free := buffer.Get(int(min(max(length, 0), maxTransfer)))
		copy(buf, anothers)
		free()

		conn, theirs, err := socketPair(unix.SOCK_STREAM)
		if err != nil {
			t.Fatal(err)
		}
		defer theirs.Close()
		file := &File{conn: conn, stream: streamOf(conn)}
		go func() {
			file.Serve(oddDevice{})
			file.Close()
		}()
		h := header{op: operation(op), off: off, length: length}
		h.send(streamOf(theirs), rest[:min(len(rest), 4096)])
		if h.op == opRead {
			receive(theirs) // waits for the reply, or for the end
		}
		unix.Shutdown(int(theirs.Fd()), unix.SHUT_WR)
		if got, _ := io.ReadAll(theirs); bytes.Contains(got, anothers) && !bytes.Contains(rest, anothers[:4]) {
			t.Fatal("a reply held another's bytes")
		}
	})
}
