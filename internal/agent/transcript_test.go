package agent

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// printer stands in for a process with the pid 7, whose first stream is called first.
type printer struct {
	*transcript
	t     *testing.T
	agent *Agent
	first *stream
}

func newPrinter(t *testing.T) *printer {
	a := New("", "")
	a.KeepOutput(filepath.Join(t.TempDir(), "output"))
	first := open(t, &a.streams, "first")
	return &printer{transcript: a.transcripts.begin(protocol.Process{PID: 7}, first), t: t, agent: a, first: first}
}

func (p *printer) print(text string) {
	p.add(protocol.Stdout, []byte(text))
	synctest.Wait()
}

// hear opens a stream, has attach fill it, and returns what a client gets before it hangs up.
func (p *printer) hear(attach func(*transcript, *stream) error) (text string, dropped int64, err error) {
	found, err := p.agent.transcripts.find(protocol.Selector{PID: 7})
	if err != nil {
		return "", 0, err
	}
	s := open(p.t, &p.agent.streams, "")
	if err := attach(found, s); err != nil {
		return "", 0, err
	}
	r := read(s, 0)
	r.hangUp()
	messages, _ := frames(p.t, r.Body.Bytes())
	var all bytes.Buffer
	for _, m := range messages[1:] {
		if m.Event.Data != nil {
			all.Write(m.Event.Data.Stdout)
		}
	}
	return all.String(), messages[0].Event.Start.Dropped, nil
}

func (p *printer) wantOnConnect(want string) {
	p.t.Helper()
	if got, dropped, err := p.hear((*transcript).connect); got != want || dropped != 0 || err != nil {
		p.t.Errorf("Connect gave %q, with %d bytes dropped, want %q: %v", got, dropped, want, err)
	}
}

func readAll(t *transcript, s *stream) error {
	t.read(s, false)
	return nil
}

func TestWhatIsPrintedAfterAClientHasDiedGoesToTheNext(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := newPrinter(t)
			r := read(p.first, 0)
			p.print("sent,")
			r.hangUp()
			p.print("held,")
			if forgotten {
				p.agent.streams.forget("first", 0)
			}
			p.print("last")
			p.noteEnd(&protocol.End{})
			p.noteClosed()
			p.wantOnConnect("held,last")
			if _, _, err := p.hear((*transcript).connect); !isNotFound(err) {
				t.Errorf("with nothing left, Connect gave %v", err)
			}
			// Nobody has said that the first word arrived.
			if got, _, err := p.hear(readAll); got != "sent,held,last" {
				t.Errorf("%q is kept: %v", got, err)
			}
		})
	}
}

func TestAClientThatDetachesSaysWhatItHasRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrinter(t)
		r := read(p.first, 0)
		p.print("read,")
		p.print("on its way,")
		r.hangUp()
		p.agent.streams.forget("first", 2)
		p.print("later")
		p.wantOnConnect("on its way,later")
		p.print("more")
		p.wantOnConnect("more")
	})
}

func TestACommandThatWasReadToItsEndLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrinter(t)
		read(p.first, 0)
		p.print("all")
		p.noteEnd(&protocol.End{})
		p.noteClosed()
		synctest.Wait()
		if got, _, err := p.hear(readAll); got != "all" {
			t.Errorf("while the stream is kept, in case its client has died, it gives %q: %v", got, err)
		}
		p.agent.streams.forget("first", 0)
		if _, err := os.Stat(p.agent.transcripts.folder); err == nil || len(p.agent.transcripts.all) > 0 {
			t.Errorf("%d transcripts are left, and their folder gives %v", len(p.agent.transcripts.all), err)
		}
	})
}

func sizeOfFiles(t *testing.T, folder string) (size int64) {
	files, err := os.ReadDir(folder)
	check(t, err)
	for _, f := range files {
		info, err := f.Info()
		check(t, err)
		size += info.Size()
	}
	return size
}

func TestABacklogKeepsTheLatestOutputAndCountsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrinter(t)
		p.agent.streams.forget("first", 1)
		var all strings.Builder
		for i := 0; all.Len() < 5*segmentSize; i++ {
			line := strings.Repeat(fmt.Sprint(i, " "), 3000)
			all.WriteString(line)
			p.print(line)
		}
		if size := sizeOfFiles(t, p.agent.transcripts.folder); size > 2*(segmentSize+chunkSize) {
			t.Errorf("the files have %d bytes", size)
		}
		for _, attach := range []func(*transcript, *stream) error{(*transcript).connect, readAll} {
			got, dropped, err := p.hear(attach)
			if err != nil || len(got) < segmentSize || got != all.String()[dropped:] {
				t.Errorf("of %d bytes, %d came and %d were dropped: %v", all.Len(), len(got), dropped, err)
			}
		}
	})
}

func TestOutputThatTheDiskRefusesIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrinter(t)
		p.agent.streams.forget("first", 1)
		check(t, os.WriteFile(p.agent.transcripts.folder, nil, 0o600))
		p.print("lost")
		check(t, os.Remove(p.agent.transcripts.folder))
		p.print("kept")
		if got, dropped, err := p.hear(readAll); got != "kept" || dropped != 4 {
			t.Errorf("%q came, and %d bytes were dropped: %v", got, dropped, err)
		}
	})
}

func TestOnlyTheNewestTranscriptsAreKept(t *testing.T) {
	a := New("", "")
	a.KeepOutput(t.TempDir())
	for pid := 1; pid <= 2*mostTranscripts; pid++ {
		s := open(t, &a.streams, "")
		kept := a.transcripts.begin(protocol.Process{PID: pid}, s)
		s.discard(0)
		kept.add(protocol.Stderr, []byte("x"))
		kept.noteEnd(&protocol.End{})
		kept.noteClosed()
	}
	files, err := os.ReadDir(a.transcripts.folder)
	check(t, err)
	if oldest := a.transcripts.all[0].PID; len(files) != mostTranscripts || oldest != mostTranscripts+1 {
		t.Errorf("there are %d files, and the oldest process is %d", len(files), oldest)
	}
}

func TestABacklogKeepsAsMuchOfSmallPiecesAsOfLarge(t *testing.T) {
	b := backlog{path: filepath.Join(t.TempDir(), "output")}
	line := bytes.Repeat([]byte("x"), 200)
	for printed := int64(len(line)); printed < 5<<20; printed += int64(len(line)) {
		b.add(chunk{line, protocol.Stdout, printed})
		if kept := printed - b.dropped; kept < min(printed, 2<<20) {
			t.Fatalf("of %d bytes, %d are kept", printed, kept)
		}
	}
	if kept := lengthOf(b.read()); kept < 2<<20 {
		t.Errorf("%d bytes can be read", kept)
	}
}

func TestALookTakesNothingOutOfWhatIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPrinter(t)
		p.agent.streams.forget("first", 0)
		p.print("before,")
		look := open(t, &p.agent.streams, "look")
		p.read(look, true)
		r := read(look, 0)
		p.print("seen,")
		r.hangUp()
		p.agent.streams.forget("look", 3)
		p.print("after")
		if got, dropped, err := p.hear(readAll); got != "before,seen,after" || dropped != 0 {
			t.Errorf("%q is kept, with %d bytes dropped: %v", got, dropped, err)
		}
	})
}
