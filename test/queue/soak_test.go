package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestASoakRepeatsTestsAndKeepsOnlyTheLogsOfFailures(t *testing.T) {
	t.Parallel()
	logs := t.TempDir()
	link := &job{name: "link"}
	jobs := []*job{link, {name: "wedge", tests: []string{"TestWedge"}, last: true}}
	jobs = append(jobs, &job{name: "flaky", tests: []string{"TestFlaky"}, after: []*job{link}, needs: needs{cores: 1}})

	var links, tries atomic.Int64
	s := soak{out: io.Discard, over: func() bool { return tries.Load() >= 10 }}
	s.queue = queue{capacity: capacity{cores: 1}, shortages: func(float64) load { return load{} }}
	s.queue.execute = func(j *job) result {
		log, err := os.CreateTemp(logs, j.name)
		r := result{job: j, log: log.Name(), err: errors.Join(err, log.Close())}
		switch {
		case j.name == "wedge":
			t.Error("a test that can wedge the machine was soaked")
		case j == link:
			links.Add(1)
		case tries.Add(1) == 7:
			r.err = errors.New("exit status 1")
		}
		return r
	}
	rig.Equal(t, "whether the build passed", s.build(jobs), true)
	s.repeat(jobs)

	rig.Equal(t, "the result", s.conclude(), errFailed)
	rig.Equal(t, "links", links.Load(), 1)
	rig.Equal(t, "passes", s.passed, 9)
	kept, err := filepath.Glob(logs + "/*")
	rig.Check(t, err)
	rig.Equal(t, "logs that were kept", len(kept), 1)
}
