package console

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

// IsTerminal reports whether a person is likely to be at the other end of f.
func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// Progress is one line that says what a slow command is doing. It is only ever drawn on a terminal, and leaves no trace.
type Progress struct {
	to *os.File

	mu    sync.Mutex
	text  func() string // text is nil while there is nothing to show.
	drawn bool          // drawn is set while the line is on the screen.
}

// NewProgress returns a line on to, which shows nothing for the first half second. Call stop at the end.
func NewProgress(to *os.File) (p *Progress, stop func()) {
	p = &Progress{to: to}
	if !IsTerminal(to) || os.Getenv("TERM") == "dumb" {
		return p, p.Hide
	}
	began := time.Now()
	done := make(chan struct{})
	go func() {
		for next := 500 * time.Millisecond; ; next = 200 * time.Millisecond {
			select {
			case <-done:
				return
			case <-time.After(next):
				p.draw(time.Since(began))
			}
		}
	}()
	return p, func() {
		close(done)
		p.Hide()
	}
}

// Say sets the line's text. It is formatted each time the line is drawn, so an argument with a String method can show a changing
// value.
func (p *Progress) Say(format string, args ...any) {
	p.Show(func() string { return fmt.Sprintf(format, args...) })
}

// Show has text called, from another goroutine, each time the line is drawn.
func (p *Progress) Show(text func() string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.text = text
	if text == nil && p.drawn {
		fmt.Fprint(p.to, "\r\x1b[K")
		p.drawn = false
	}
}

// Hide wipes the line until the next Say or Show.
func (p *Progress) Hide() { p.Show(nil) }

// Around returns a writer that hides the line, so that the two are never mixed.
func (p *Progress) Around(w io.Writer) io.Writer { return hidingWriter{p, w} }

type hidingWriter struct {
	p *Progress
	w io.Writer
}

func (h hidingWriter) Write(b []byte) (int, error) {
	h.p.Hide()
	return h.w.Write(b)
}

func (p *Progress) draw(spent time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.text == nil {
		return
	}
	oneLine := strings.Join(strings.Fields(Harmless(p.text())), " ")
	line := []rune(fmt.Sprintf("[%v] %s", spent.Truncate(time.Second), oneLine))
	// The line is shortened to fit, because a line that wraps cannot be wiped.
	if cols, _, err := term.GetSize(int(p.to.Fd())); err == nil && cols > 0 {
		line = line[:min(len(line), cols-1)]
	}
	fmt.Fprintf(p.to, "\r%s\x1b[K", string(line))
	p.drawn = true
}
