package headerproxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
)

// A server may quote a request's key, as many do in an error. This file breaks such an answer off before the guest has any of the key.
//
// A quote may be split between two reads, so the end of each read is held back until the next. How much is held must not
// depend on the secret. If only what matched its start were held, a guest could have its guesses echoed, watch which
// of them were delayed, and learn the secret byte by byte. So all the last bytes that could be part of any key are held.
// An event, a line or a JSON value ends in a byte that cannot, and so passes at once.
// What is held stays held however long the server is silent, since the silence may be in the middle of a quote.
const (
	// minSecret is the length of the shortest secret that is looked for. A shorter one would turn up by chance.
	minSecret = 6
	// holdUnit is what the most that is held is a multiple of, so that it does not show a secret's length.
	holdUnit = 256
	// notInKeys has the printable bytes that keys seldom have.
	notInKeys = `"<>[]{}`
)

var errQuoted = errors.New("the server has quoted a secret")

// quoteWatch looks for the secrets of one request.
type quoteWatch struct {
	secrets []string
	// reach is at least the length of the longest secret.
	reach int
	// unusual is set if a secret has a byte that keys seldom have.
	unusual bool
	// found is called for an answer that is broken off.
	found func()
}

func newQuoteWatch(secrets []string, found func()) *quoteWatch {
	q := &quoteWatch{found: found}
	for _, secret := range secrets {
		// The spaces around a header's value are not sent.
		if secret = strings.TrimSpace(secret); len(secret) >= minSecret {
			q.secrets = append(q.secrets, secret)
			q.reach = max(q.reach, (len(secret)/holdUnit+1)*holdUnit)
			q.unusual = q.unusual || slices.ContainsFunc([]byte(secret), isUnusual)
		}
	}
	return q
}

func isUnusual(b byte) bool { return b > '~' || strings.IndexByte(notInKeys, b) >= 0 }

func (q *quoteWatch) isIn(text []byte) bool {
	return slices.ContainsFunc(q.secrets, func(secret string) bool { return bytes.Contains(text, []byte(secret)) })
}

// isInHeader ignores the case of names, which net/http has changed.
func (q *quoteWatch) isInHeader(h http.Header) bool {
	for name, values := range h {
		inName := func(secret string) bool { return strings.Contains(strings.ToLower(name), strings.ToLower(secret)) }
		if slices.ContainsFunc(q.secrets, inName) || q.isIn([]byte(strings.Join(values, ", "))) {
			return true
		}
	}
	return false
}

// mayBeginQuote returns how many of the last bytes of text could be the start of a quote.
func (q *quoteWatch) mayBeginQuote(text []byte) (n int) {
	for _, b := range slices.Backward(text) {
		control := b < ' ' && b != '\t'
		if n == q.reach || control || !q.unusual && isUnusual(b) {
			break
		}
		n++
	}
	return len(bytes.TrimLeft(text[len(text)-n:], " \t")) // No secret begins with a space, and servers send those to show that they live.
}

// guard returns errQuoted if an answer's head has a secret. Otherwise it has the rest of the answer watched.
func (q *quoteWatch) guard(resp *http.Response) error {
	if len(q.secrets) == 0 {
		return nil
	}
	if q.isIn([]byte(resp.Status)) || q.isInHeader(resp.Header) || q.isInHeader(resp.Trailer) {
		q.found()
		return errQuoted
	}
	body := &watchedBody{ReadCloser: resp.Body, watch: q, resp: resp}
	resp.Body = body
	if server, ok := body.ReadCloser.(io.Writer); ok && resp.StatusCode == http.StatusSwitchingProtocols {
		body.frames = new(frameCounter)
		resp.Body = watchedSocket{body, server}
	}
	return nil
}

// interimGuard drops an interim answer, such as 103, that has a secret. ReverseProxy shows those to nobody else.
type interimGuard struct {
	http.ResponseWriter
	watch *quoteWatch
}

func (g interimGuard) Unwrap() http.ResponseWriter { return g.ResponseWriter }

func (g interimGuard) WriteHeader(status int) {
	if status >= http.StatusOK || !g.watch.isInHeader(g.Header()) {
		g.ResponseWriter.WriteHeader(status)
	}
	// ReverseProxy sends the head from a timer, which loses the race with a body that breaks while all of it is held back.
	if status >= http.StatusOK {
		_ = http.NewResponseController(g.ResponseWriter).Flush() // If the guest has gone, the next write fails too.
	}
}

// watchedBody gives an answer's body, or errQuoted in place of the part that has a secret.
type watchedBody struct {
	io.ReadCloser
	watch *quoteWatch
	resp  *http.Response
	// frames is nil unless the answer is a WebSocket.
	frames *frameCounter

	// window has the last bytes that were read. Those before given have gone to the guest, and are kept to be searched with
	// the next. Those from cleared on are held back. Invariant: given <= cleared <= len(window).
	window         []byte
	given, cleared int
	err            error
}

// readSize is the most that is read from the server at a time.
const readSize = 16 << 10

func (b *watchedBody) Read(p []byte) (int, error) {
	for b.given == b.cleared && b.err == nil {
		b.advance()
	}
	if b.given == b.cleared {
		return 0, b.err
	}
	n := copy(p, b.window[b.given:b.cleared])
	b.given += n
	return n, nil
}

// advance drops all of the window that a quote cannot begin in, reads more, searches it, and clears as much as it can.
//
// Preconditions: b.given == b.cleared.
func (b *watchedBody) advance() {
	dropped := max(0, len(b.window)-b.watch.reach)
	b.window = slices.Grow(b.window[:copy(b.window, b.window[dropped:])], readSize)
	b.given -= dropped
	b.cleared -= dropped
	before := len(b.window)
	n, err := b.ReadCloser.Read(b.window[before:][:readSize])
	b.window = b.window[:before+n]
	b.err = err
	switch {
	case b.watch.isIn(b.window) || err == io.EOF && b.watch.isInHeader(b.resp.Trailer):
		b.watch.found()
		b.err = errQuoted
	case err == io.EOF:
		b.cleared = len(b.window)
	default:
		open := len(b.window)
		if b.frames != nil {
			open = b.frames.pass(b.window[before:])
		}
		b.cleared = max(b.cleared, len(b.window)-min(open, b.watch.mayBeginQuote(b.window)))
	}
}

// watchedSocket is a watchedBody that also writes to the server.
type watchedSocket struct {
	*watchedBody
	io.Writer
}

// frameCounter follows the frames that one end of a WebSocket sends, so that a whole message is never held back.
type frameCounter struct {
	head []byte // head has the present frame's header, as far as it has come.
	left uint64 // left is how many bytes of its payload are to come, once the header is whole.
	open int    // open counts the bytes since the end of the last whole message.

	closed bool // closed is set once a close frame has come whole.
}

// closeOpcode marks a close frame.
const closeOpcode = 8

// pass takes the next bytes, and returns how many have come since the end of the last whole message.
func (f *frameCounter) pass(data []byte) int {
	for len(data) > 0 {
		n := 1
		if f.left > 0 {
			n = int(min(f.left, uint64(len(data))))
			f.left -= uint64(n)
		} else {
			f.head = append(f.head, data[0])
			var whole bool
			f.left, whole = payloadSize(f.head)
			if whole && f.head[1]&0x80 != 0 {
				f.left += 4 // A guest's frame has a mask before its payload.
			}
		}
		data = data[n:]
		f.open += n
		if _, whole := payloadSize(f.head); whole && f.left == 0 {
			if final := f.head[0]&0x80 != 0; final {
				f.open = 0
			}
			f.closed = f.closed || f.head[0]&0x0f == closeOpcode
			f.head = f.head[:0]
		}
	}
	return f.open
}

// payloadSize reads the header of a frame up to its mask, as RFC 6455 lays it out, if the header is whole.
func payloadSize(head []byte) (size uint64, whole bool) {
	switch {
	case len(head) == 2 && head[1]&0x7f < 126:
		return uint64(head[1] & 0x7f), true
	case len(head) == 4 && head[1]&0x7f == 126:
		return uint64(binary.BigEndian.Uint16(head[2:])), true
	case len(head) == 10:
		return binary.BigEndian.Uint64(head[2:]), true
	}
	return 0, false
}
