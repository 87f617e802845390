package agent

import (
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Of the transcripts whose output is closed, the newest are kept within these bounds. Both are judgements.
const (
	mostTranscripts = 128
	mostBacklogs    = 32 << 20
)

// transcripts finds the output of processes, whether they run or have ended.
type transcripts struct {
	// folder has the backlogs. If it is empty, they keep nothing.
	folder string

	mu sync.Mutex
	// all is in the order in which the processes began.
	all []*transcript
	// made counts the transcripts that were ever made, to name their files.
	made int
}

// KeepOutput has the agent keep in a folder the output that nobody reads. It deletes what an earlier agent left there.
//
// Preconditions: the agent has not begun to serve.
func (a *Agent) KeepOutput(folder string) {
	a.transcripts.folder = folder
	if err := os.RemoveAll(folder); err != nil {
		log.Printf("torpor-agent: the output from before the reboot still takes room: %v", err)
	}
}

// begin makes the transcript of a process that the stream first has started.
func (table *transcripts) begin(p protocol.Process, first *stream) *transcript {
	table.mu.Lock()
	defer table.mu.Unlock()
	table.made++
	t := &transcript{Selector: protocol.Selector{PID: p.PID, Tag: p.Tag}, table: table}
	if table.folder != "" {
		t.backlog.path = filepath.Join(table.folder, strconv.Itoa(table.made))
	}
	t.attachLocked(follower{stream: first}, nil, 0) // Nobody else has t yet.
	table.all = append(table.all, t)
	return t
}

// find returns the newest transcript that matches.
func (table *transcripts) find(sel protocol.Selector) (*transcript, error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, t := range slices.Backward(table.all) {
		if sel.Matches(t.PID, t.Tag) {
			return t, nil
		}
	}
	return nil, errEnded(sel)
}

// review forgets the transcripts that nobody can want, and the oldest of the others.
func (table *transcripts) review() {
	table.mu.Lock()
	defer table.mu.Unlock()
	count := 0
	var size int64
	for i, t := range slices.Backward(table.all) {
		t.mu.Lock()
		if t.closed {
			keep := t.wanted || t.backlog.size() > 0 || t.backlog.dropped > 0
			if keep {
				count++
				size += t.backlog.size()
			}
			if keep && (count > mostTranscripts || size > mostBacklogs) || !keep && len(t.followers) == 0 {
				t.backlog.delete()
				table.all[i] = nil
			}
		}
		t.mu.Unlock()
	}
	table.all = slices.DeleteFunc(table.all, func(t *transcript) bool { return t == nil })
}

// connect serves Connect. A process that runs comes before a newer one of the same tag that has ended.
func (a *Agent) connect(c *call, req protocol.Control) error {
	return a.streams.answer(c, processKeepalive, func(s *stream) error {
		if p, err := a.find(req.Process); err == nil {
			req.Process = protocol.Selector{PID: p.PID}
		}
		t, err := a.transcripts.find(req.Process)
		if err == nil {
			err = t.connect(s)
		}
		if err == nil {
			s.limit(c)
		}
		return err
	})
}

func (a *Agent) readOutput(c *call, req protocol.ReadOutput) error {
	return a.streams.answer(c, processKeepalive, func(s *stream) error {
		t, err := a.transcripts.find(req.Process)
		if err != nil {
			return protocol.Errorf(protocol.NotFound, "no output is kept for that process: all of it was read, or it is too old")
		}
		t.read(s, req.Follow)
		s.limit(c)
		return nil
	})
}
