package clients

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

// A client of HTTP/1.0, which nginx is by default, takes a clean close for the end of an answer that has no length.
func TestACutAnswerOfE2BsAPIEndsInAResetForHTTP10(t *testing.T) {
	ctx := rig.Context(t, rig.Patience)
	box := newSandbox(t)
	guest := agent.New(admin(), box.SandboxID)
	// This file is far more than the connections on the way can hold.
	fill := agent.Config{Cmd: "sh", Args: []string{"-c", "head -c 64M /dev/zero >/tmp/file"}}
	_, err := guest.Run(ctx, fill, nil, io.Discard, io.Discard)
	rig.Check(t, err)

	conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.Info().Routers[0], "http://"))
	rig.Check(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /files?path=/tmp/file HTTP/1.0\r\nE2b-Sandbox-Id: %s\r\nE2b-Sandbox-Port: 49983\r\n", box.SandboxID)
	fmt.Fprintf(conn, "X-Access-Token: %s\r\n\r\n", box.EnvdAccessToken)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	rig.Check(t, err)
	rig.Equal(t, "the status", answer.StatusCode, http.StatusOK)
	rig.Check(t, admin().DeleteActor(ctx, box.SandboxID))
	if n, err := io.Copy(io.Discard, answer.Body); err != nil && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the answer has ended with no reset after %d bytes: %v", n, err)
	}
}
