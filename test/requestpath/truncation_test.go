package requestpath

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// An HTTP/1.0 client, such as nginx with its default settings, can tell a broken answer from a whole one only by a reset.
func TestADeadRouterDoesNotEndAnHTTP10AnswerCleanly(t *testing.T) {
	if knownbug.Open(t, "REQ-5") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "a")
	resp, err := http.ReadResponse(bufio.NewReader(c.open("a", "/lines/300", "HTTP/1.0")), nil)
	rig.Check(t, err)
	time.Sleep(time.Second)
	rig.Check(t, c.Restart("node-1"))
	body, err := io.ReadAll(resp.Body)
	if err == nil {
		t.Errorf("the client got status %d, %d lines of 300, and a clean end", resp.StatusCode, strings.Count(string(body), "\n"))
	}
	rig.Check(t, c.Ready(t.Context(), "node-1"))
}

// An answer with no length must be broken off if the thread that hung up then fails, whether or not it has to share its worker.
func TestAFailedAnswerIsBrokenOffThoughItsGuestIsPreempted(t *testing.T) {
	if knownbug.Open(t, "REQ-4") {
		return
	}
	c := start(t, 1, 1)
	c.create("guest", "a", "neighbour")
	c.get("a", "/ping")
	const tries = 5
	passedForWhole := func() (count int) {
		for range tries {
			conn := c.open("a", "/fail/12", "HTTP/1.1")
			resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
			rig.Check(t, err)
			for err == nil { // The client takes about 10 MB a second.
				_, err = io.CopyN(io.Discard, resp.Body, 64<<10)
				time.Sleep(5 * time.Millisecond)
			}
			if err == io.EOF {
				count++
			}
			conn.Close()
		}
		return count
	}
	rig.Equal(t, "failed answers that passed for whole, with the worker to itself", passedForWhole(), 0)
	c.get("neighbour", "/spin/120")
	rig.Equal(t, "failed answers that passed for whole, beside a neighbour that computes", passedForWhole(), 0)
}

// What a client sends on an upgraded connection before it closes must reach the guest, as it would over TCP.
func TestAClientsLastBytesOnAnUpgradedConnectionReachTheGuest(t *testing.T) {
	if knownbug.Open(t, "REQ-3") {
		return
	}
	const size = 4 << 20
	c := start(t, 3, 1)
	c.create("guest", "a")
	for _, node := range []string{"node-1", "node-2"} { // The client's router is node-1.
		rig.Check(t, c.Client(0).Resume(t.Context(), "a", node))
		for _, linger := range []time.Duration{time.Second, 0} { // With a second before the close, every byte arrives.
			var wrong []string
			for range 5 {
				conn := c.open("a", "/upgrade", "HTTP/1.1", "Connection: Upgrade", "Upgrade: count")
				_, err := http.ReadResponse(bufio.NewReader(conn), nil)
				rig.Check(t, err)
				_, err = conn.Write(make([]byte, size))
				rig.Check(t, err)
				time.Sleep(linger)
				rig.Check(t, conn.Close())
				time.Sleep(1500 * time.Millisecond)
				if got := c.get("a", "/received"); got != fmt.Sprint(size, " bytes and a clean end") {
					wrong = append(wrong, got)
				}
			}
			if len(wrong) > 0 {
				t.Errorf("the client closed %v after it had sent %d bytes, five times. The guest on %s got %q", linger, size, node, wrong)
			}
		}
	}
}
