package bench

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// progress shows one line: redrawn in place on a terminal, and otherwise printed now and then.
type progress struct {
	out      io.Writer
	terminal bool
	quit     chan struct{}
	drawing  sync.WaitGroup

	mu          sync.Mutex
	what        string
	since       time.Time
	done, total int
	latencies   []Millis
}

func newProgress(out io.Writer) *progress {
	p := &progress{out: out, quit: make(chan struct{})}
	every := 10 * time.Second
	if f, ok := out.(*os.File); ok {
		if _, err := unix.IoctlGetTermios(int(f.Fd()), unix.TCGETS); err == nil {
			p.terminal = true
			every = 250 * time.Millisecond
		}
	}
	p.drawing.Go(func() {
		for {
			select {
			case <-p.quit:
				return
			case <-time.After(every):
				p.draw()
			}
		}
	})
	return p
}

// begin starts a new stage, of total steps if that is known. Only one goroutine may call it.
func (p *progress) begin(what string, total int) {
	if p.what != "" && !p.terminal { // A log then shows how long each stage took.
		p.draw()
	}
	p.mu.Lock()
	p.what = what
	p.since = time.Now()
	p.done = 0
	p.total = total
	p.latencies = nil
	p.mu.Unlock()
	if p.terminal {
		p.draw()
	}
}

// step counts one step of the stage as done.
func (p *progress) step() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done++
}

// addSample counts a request as done, and adds its latency to the percentiles that are shown.
func (p *progress) addSample(s Sample) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done++
	p.latencies = append(p.latencies, s.Latency)
}

func (p *progress) draw() {
	const width = 20
	p.mu.Lock()
	defer p.mu.Unlock()
	line := fmt.Sprintf("%-22s %4.0fs", p.what, time.Since(p.since).Seconds())
	if p.total > 0 {
		line += fmt.Sprintf(" [%-*s] %d/%d", width, strings.Repeat("=", width*p.done/p.total), p.done, p.total)
	}
	if len(p.latencies) > 0 {
		s := spread(p.latencies)
		line += fmt.Sprintf(" p50 %v max %v", s.P50, s.Max)
	}
	if p.terminal {
		fmt.Fprint(p.out, "\r\x1b[K", line)
	} else {
		fmt.Fprintln(p.out, line)
	}
}

func (p *progress) stop() {
	close(p.quit)
	p.drawing.Wait()
	if p.terminal {
		fmt.Fprint(p.out, "\r\x1b[K")
	}
}
