package console

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Harmless is CopyHarmless for a string.
func Harmless(text string) string {
	var out strings.Builder
	_ = CopyHarmless(&out, strings.NewReader(text)) // Neither the reader nor the writer can fail.
	return out.String()
}

// CopyHarmless copies text, and escapes the characters that a terminal would obey or that could mislead a reader. It leaves
// newlines and tabs as they are.
func CopyHarmless(to io.Writer, from io.Reader) error {
	r := bufio.NewReader(from)
	w := bufio.NewWriter(to)
	for {
		c, _, err := r.ReadRune() // A byte that is not UTF-8 becomes U+FFFD.
		switch {
		case err == io.EOF:
			return w.Flush()
		case err != nil:
			w.Flush()
			return err
		case c == '\r' && r.Buffered() > 0 && nextIs(r, '\n'):
			// Drop the CR of a CRLF.
		case c == '\n', c == '\t':
			w.WriteRune(c)
		case c < utf8.RuneSelf && unicode.IsControl(c):
			fmt.Fprintf(w, `\x%02x`, c)
		case unicode.IsControl(c), unicode.Is(unicode.Bidi_Control, c):
			fmt.Fprintf(w, `\u%04x`, c)
		default:
			w.WriteRune(c)
		}
		if r.Buffered() == 0 {
			if err := w.Flush(); err != nil {
				return err
			}
		}
	}
}

func nextIs(r *bufio.Reader, c byte) bool {
	next, _ := r.Peek(1)
	return len(next) == 1 && next[0] == c
}
