package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// tunnel joins stdin and stdout to a TCP connection, until both directions have ended.
//
// A client cannot see the end of stdout while a program runs. So each piece of output follows its length, in four big-endian bytes.
// An empty piece says that the connection is made, and a second one that the server has sent its last byte.
func tunnel(address string) error {
	dialed, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	conn := dialed.(*net.TCPConn)
	// If this program is killed, the server gets a reset, and so does not take a part of the input for the whole.
	if err := conn.SetLinger(0); err != nil {
		return err
	}
	server := &serverWriter{conn: conn}
	sent := make(chan error, 1)
	go func() {
		_, err := io.Copy(server, os.Stdin)
		if err == nil {
			err = conn.SetLinger(-1)
			_ = conn.CloseWrite() // This fails if the server has closed first.
		}
		sent <- err
	}()
	out := pieceWriter{bufio.NewWriterSize(os.Stdout, copyBuffer)}
	if _, err := out.Write(nil); err != nil {
		return err
	}
	if _, err := io.Copy(out, conn); err != nil {
		return err
	}
	if err := server.takenError(); err != nil {
		return err
	}
	if _, err := out.Write(nil); err != nil {
		return err
	}
	return <-sent
}

// serverWriter keeps the error that a write has taken from the connection's reader, which then sees a clean end.
// It follows wait.Writes, which has the reasoning, and which the guest agent may not import.
type serverWriter struct {
	conn *net.TCPConn

	mu    sync.Mutex // mu is held during a write.
	taken error
}

func (w *serverWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n, err := w.conn.Write(p)
	if err != nil && !errors.Is(err, syscall.EPIPE) {
		w.taken = err
	}
	return n, err
}

// takenError returns nil if the end that the reader has seen was the server's own.
func (w *serverWriter) takenError() error {
	raw, err := w.conn.SyscallConn()
	if err != nil {
		return err
	}
	_ = raw.Control(func(fd uintptr) { _, err = syscall.Getpeername(int(fd)) }) // Nothing closes the connection.
	if err == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.taken
}

// pieceWriter makes each write one piece.
type pieceWriter struct{ out *bufio.Writer }

func (w pieceWriter) Write(p []byte) (int, error) {
	_ = binary.Write(w.out, binary.BigEndian, uint32(len(p))) // Flush returns any error of these two writes.
	_, _ = w.out.Write(p)
	return len(p), w.out.Flush()
}
