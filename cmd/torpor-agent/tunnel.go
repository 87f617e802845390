package main

import (
	"io"
	"net"
	"os"
)

// connect joins stdin and stdout to a TCP connection, until the other end has sent its last byte.
func connect(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(conn, os.Stdin) // If the connection fails, so does the read below.
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	_, err = io.Copy(os.Stdout, conn)
	return err
}
