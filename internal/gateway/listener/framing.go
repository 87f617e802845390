package listener

import (
	"bytes"
	"math"
	"strconv"
)

// maxLine is how much of a line a framing keeps. The lines that it looks for are shorter.
const maxLine = 128

// A framing follows the HTTP/1 messages that go one way on a connection, because net/http does not say where each ends.
// It serves only the order. If a strange message misleads it, only that client's own requests can lose their places.
type framing struct {
	begun int // begun counts the messages of which there has been a byte.
	part  messagePart
	line  []byte
	// skip counts the bytes that are left of a body or a chunk.
	skip int64

	// These come from the head. A negative length means that the message lasts as long as the connection.
	length   int64
	chunked  bool
	bodiless bool
	upgraded bool // An upgrade lasts as long too, whatever its headers say.
}

type messagePart uint8

const (
	betweenMessages messagePart = iota
	inFirstLine
	inHeaders
	inChunks
	inTrailer
)

// atEnd reports whether every message that has begun is whole.
func (f *framing) atEnd() bool { return f.part == betweenMessages && f.skip == 0 }

// feed takes the next bytes. headOnly is set for the answer to a HEAD.
func (f *framing) feed(p []byte, headOnly bool) {
	for {
		skipped := min(f.skip, int64(len(p)))
		f.skip -= skipped
		p = p[skipped:]
		if f.part == betweenMessages {
			p = bytes.TrimLeft(p, "\r\n")
		}
		if len(p) == 0 {
			return
		}
		if f.part == betweenMessages {
			*f = framing{begun: f.begun + 1, part: inFirstLine, line: f.line[:0], bodiless: headOnly}
		}
		text, rest, whole := bytes.Cut(p, []byte("\n"))
		f.line = append(f.line, text[:min(len(text), maxLine-len(f.line))]...)
		if whole {
			f.endLine(bytes.TrimSuffix(f.line, []byte("\r")))
			f.line = f.line[:0]
		}
		p = rest
	}
}

func (f *framing) endLine(line []byte) {
	switch {
	case f.part == inFirstLine:
		f.part = inHeaders
		if bytes.HasPrefix(line, []byte("HTTP/")) {
			_, status, _ := bytes.Cut(line, []byte(" "))
			f.length = -1
			f.upgraded = bytes.HasPrefix(status, []byte("101"))
			f.bodiless = f.bodiless || bytes.HasPrefix(status, []byte("204")) || bytes.HasPrefix(status, []byte("304"))
		}
	case f.part == inHeaders && len(line) > 0:
		name, value, _ := bytes.Cut(line, []byte(":"))
		if bytes.EqualFold(name, []byte("Content-Length")) {
			f.length = parseSize(value, 10)
		}
		f.chunked = f.chunked || bytes.EqualFold(name, []byte("Transfer-Encoding"))
	case f.part == inHeaders:
		f.beginBody()
	case f.part == inChunks && len(line) > 0:
		size, _, _ := bytes.Cut(line, []byte(";"))
		f.skip = parseSize(size, 16)
		if f.skip == 0 {
			f.part = inTrailer
		}
	case f.part == inTrailer && len(line) == 0:
		f.part = betweenMessages
	}
}

func (f *framing) beginBody() {
	f.part = betweenMessages
	switch {
	case f.upgraded:
		f.skip = math.MaxInt64
	case f.bodiless:
	case f.chunked:
		f.part = inChunks
	case f.length < 0:
		f.skip = math.MaxInt64
	default:
		f.skip = f.length
	}
}

func parseSize(text []byte, base int) int64 {
	size, _ := strconv.ParseUint(string(bytes.TrimSpace(text)), base, 63) // After a bad size, net/http closes the connection.
	return int64(size)
}
