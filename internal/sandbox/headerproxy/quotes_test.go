package headerproxy

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestNoPartOfAnAnswerMayQuoteTheKey(t *testing.T) {
	const upgrade = "Connection: Upgrade\nUpgrade: websocket\n"
	const chunked = "HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n"
	for name, answer := range map[string]string{
		"a body":           "HTTP/1.1 403 No\nContent-Length: 11\n\nbad the-key",
		"two chunks":       chunked + "4\nthe-\n3\nkey\n0\n\n",
		"a trailer":        chunked + "0\nSeen: the-key\n\n",
		"a header's name":  "HTTP/1.1 200 OK\nthe-key: bad\nContent-Length: 0\n\n",
		"an interim head":  "HTTP/1.1 103 Early Hints\nLink: the-key\n\nHTTP/1.1 200 OK\nContent-Length: 0\n\n",
		"an upgrade":       "HTTP/1.1 101 the-key\n" + upgrade + "\n",
		"a socket's frame": "HTTP/1.1 101 OK\n" + upgrade + "\n\x81\x07the-key",
	} {
		r := newRig(t, func(w http.ResponseWriter, _ *http.Request) {
			c, _, _ := http.NewResponseController(w).Hijack()
			defer c.Close()
			io.WriteString(c, strings.ReplaceAll(answer, "\n", "\r\n"))
		})
		c := r.connect(site)
		io.WriteString(c, strings.ReplaceAll("GET / HTTP/1.1\nHost: example.com\n"+upgrade+"\n", "\n", "\r\n"))
		if got, _ := io.ReadAll(c.in); strings.Contains(strings.ToLower(string(got)), "the-") || len(r.requests()) != 1 {
			t.Errorf("%s: the guest got %q", name, got)
		}
	}
}

func TestNoCompressedAnswerIsAskedFor(t *testing.T) {
	r := newRig(t, nil)
	r.connect(site).send("GET / HTTP/1.1\nHost: example.com\nAccept-Encoding: gzip\nSec-WebSocket-Extensions: permessage-deflate\n\n")
	if h := r.requests()[0].Header; h.Get("Accept-Encoding") != "identity" || h["Sec-Websocket-Extensions"] != nil {
		t.Errorf("the server got %v", h)
	}
}

func watched(body io.Reader) *watchedBody {
	watch := newQuoteWatch([]string{"the-key"}, func() {})
	return &watchedBody{ReadCloser: io.NopCloser(body), watch: watch, resp: new(http.Response)}
}

func TestAQuoteIsFoundWhereverItIsSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for padding := readSize - 10; padding <= readSize; padding++ {
			before := strings.Repeat("a", padding)
			if got, err := io.ReadAll(watched(strings.NewReader(before + "the-key"))); err != errQuoted || strings.Contains(string(got), "t") {
				t.Errorf("after %d bytes, the guest got %d and %v", padding, len(got), err)
			}
			if got, err := io.ReadAll(watched(iotest.HalfReader(strings.NewReader(before + "the-kez")))); string(got) != before+"the-kez" {
				t.Errorf("of a harmless answer, the guest got %d bytes and %v", len(got), err)
			}
		}
	})
}

// The delay of a right guess at the key's start must be that of a wrong one.
func TestWhatIsHeldBackDoesNotDependOnTheSecret(t *testing.T) {
	const silence = time.Hour
	for sent, want := range map[string]time.Duration{
		"the-": silence, "abc-": silence, "data: the-\n\n": 0, `{"a":1}`: 0, "binary\xff": 0,
		"\x81\x04ping": 0, "\x81\x7e\x00\x7e" + strings.Repeat("a", 126): 0, "\x81\x07the-": silence,
	} {
		synctest.Test(t, func(t *testing.T) {
			from, server := io.Pipe()
			defer server.Close()
			defer time.AfterFunc(silence, func() { server.Close() }).Stop()
			body := watched(from)
			if sent[0] == 0x81 {
				body.frames = new(frameCounter)
			}
			go io.WriteString(server, sent)
			began := time.Now()
			got := make([]byte, len(sent))
			_, err := io.ReadFull(body, got)
			if string(got) != sent || time.Since(began) != want {
				t.Errorf("%q came as %q after %v, with %v", sent, got, time.Since(began), err)
			}
		})
	}
}

func TestAQuoteThatStallsGivesNoneOfTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, server := io.Pipe()
		go func() {
			defer server.Close()
			io.WriteString(server, "the-ke")
			time.Sleep(time.Hour)
			io.WriteString(server, "y")
		}()
		if got, _ := io.ReadAll(watched(from)); len(got) > 0 {
			t.Errorf("the guest got %q", got)
		}
	})
}

// Some servers send spaces while they work, so that their clients do not time out.
func TestSpacesThatKeepAnAnswerAliveDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, server := io.Pipe()
		go func() {
			defer server.Close()
			for _, part := range []string{" ", "\t ", " the-ke", "y"} {
				io.WriteString(server, part)
				time.Sleep(time.Minute)
			}
		}()
		body := watched(from)
		began := time.Now()
		if _, err := io.ReadFull(body, make([]byte, 3)); err != nil || time.Since(began) != time.Minute {
			t.Errorf("the first spaces took %v, with the error %v", time.Since(began), err)
		}
		if rest, err := io.ReadAll(body); string(rest) != " " || err != errQuoted {
			t.Errorf("the guest then got %q and %v", rest, err)
		}
		time.Sleep(time.Hour) // This lets the server end.
	})
}

// The server sends a prompt with no line end, and says no more until the guest has answered it.
func TestAPromptWithNoLineEndReachesTheGuest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prompt, patience = "login: ", time.Hour
		from, server := io.Pipe()
		defer server.Close()
		defer time.AfterFunc(patience, func() { server.Close() }).Stop()
		go io.WriteString(server, prompt)
		began := time.Now()
		if _, err := io.ReadFull(watched(from), make([]byte, len(prompt))); err != nil {
			t.Fatal(err)
		}
		var held error
		if time.Since(began) >= patience {
			held = errors.New("the prompt was held back until the server gave up")
		}
		knownbug.Expect(t, "KB-38", held)
	})
}
