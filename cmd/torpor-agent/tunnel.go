package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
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
	sent := make(chan error, 1)
	go func() {
		_, err := io.Copy(conn, os.Stdin)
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
	if _, err := out.Write(nil); err != nil {
		return err
	}
	return <-sent
}

// pieceWriter makes each write one piece.
type pieceWriter struct{ out *bufio.Writer }

func (w pieceWriter) Write(p []byte) (int, error) {
	_ = binary.Write(w.out, binary.BigEndian, uint32(len(p))) // Flush returns any error of these two writes.
	_, _ = w.out.Write(p)
	return len(p), w.out.Flush()
}
