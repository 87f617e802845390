package requestpath

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// Requests that are sent 300 ms apart keep their order, also if the router is frozen meanwhile and the first has a large body.
func TestALargeRequestKeepsItsPlaceAtAFrozenRouter(t *testing.T) {
	if knownbug.Open(t, "REQ-17") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "a")
	c.get("a", "/ping")
	seqOf := func(conn net.Conn) int {
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		rig.Check(t, err)
		seq, err := strconv.Atoi(resp.Header.Get("Torpor-Seq"))
		rig.Check(t, err)
		return seq
	}
	for _, size := range []int{100_000, 1_000_000} { // The smaller one fits in the router's socket, and keeps its place.
		rig.Check(t, c.Signal("node-1", syscall.SIGSTOP))
		first := c.open("a", "/ping", "HTTP/1.1", fmt.Sprint("Content-Length: ", size))
		go first.Write(make([]byte, size))
		time.Sleep(300 * time.Millisecond)
		second := c.open("a", "/ping", "HTTP/1.1")
		time.Sleep(200 * time.Millisecond)
		rig.Check(t, c.Signal("node-1", syscall.SIGCONT))
		if a, b := seqOf(first), seqOf(second); a > b {
			t.Errorf("with a body of %d bytes, the first request got seq %d, and the second got %d", size, a, b)
		}
	}
}
