//go:build ignore

package main

import (
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// rehearse runs a command as a client would. A warm template's clones then find the agent's tables
// built, and know which pages and blocks to fetch ahead. Nothing depends on its success.
func rehearse(h http.Handler) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return
	}
	defer listener.Close()
	go http.Serve(listener, h)
	conn, err := net.Dial("tcp4", listener.Addr().String())
	if err != nil {
		return
	}
	defer conn.Close()
	body := protocol.AppendFrame(nil, 0, []byte(`{"process": {"cmd": "/bin/bash", "args": ["-l", "-c", "/bin/echo"]}, "stdin": false}`))
	fmt.Fprintf(conn, "POST /process.Process/Start HTTP/1.0\r\nContent-Type: %s\r\nContent-Length: %d\r\n%s: 10000\r\n\r\n%s",
		protocol.StreamType, len(body), protocol.HeaderTimeout, body)
	_, _ = io.Copy(io.Discard, conn)
}
