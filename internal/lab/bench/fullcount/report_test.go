package fullcount

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// story is the records of a made-up run: 3 servers of 8 cores, and 2 clients that each send 6 requests a second.
type story struct {
	plan    Plan
	records []*record
}

func newStory(t *testing.T, phases ...string) *story {
	order := eightCores
	order.Servers = 3
	s := &story{plan: mustSize(t, order, Unrehearsed)}
	load, err := s.plan.Schedule(time.Unix(1e9, 0), 1, phases)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []string{"setup", "register", "load", "audit"} {
		for place := range s.plan.Machines() {
			r := &record{Plan: s.plan, Place: place, Step: step, Began: time.Unix(int64(i), 0), Cores: 8, DiskUsed: int64(3+4*i) << 30}
			if step == "load" {
				r.Load = &load
			}
			if s.plan.roleOf(place) == roleClient && step == "load" {
				r.Played = playedQuickly(load)
			}
			if s.plan.roleOf(place) == roleClient && step == "audit" {
				r.Tally = &bench.Tally{Actors: 10, Audited: 10, Checked: 10}
			}
			s.records = append(s.records, r)
		}
	}
	return s
}

// playedQuickly has one request in 200 wake from the store, and all the others from memory.
func playedQuickly(load bench.Load) *bench.Played {
	played := &bench.Played{Counters: make([]map[string]float64, len(load.Parts))}
	for i := range 6 * int(load.End().Sub(load.Start).Seconds()) {
		s := bench.Sample{At: float64(i) / 6, Latency: 100, From: "memory"}
		if i%200 == 0 {
			s.From = "remote"
		}
		played.Samples = append(played.Samples, s)
	}
	return played
}

func (s *story) at(step string, place int) *record {
	return s.records[slices.IndexFunc(s.records, func(r *record) bool { return r.Step == step && r.Place == place })]
}

func (s *story) changeRemote(change func(*bench.Sample)) {
	for _, r := range s.records {
		for i := 0; r.Played != nil && i < len(r.Played.Samples); i++ {
			if r.Played.Samples[i].From == "remote" {
				change(&r.Played.Samples[i])
			}
		}
	}
}

// merge goes through files, each of which is fetched twice.
func (s *story) merge(t *testing.T) *Result {
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		for _, r := range s.records {
			if err := r.write(dir); err != nil {
				t.Fatal(err)
			}
		}
	}
	res, err := Merge(dirs...)
	if err != nil {
		t.Fatal(err)
	}
	return res
}

func TestTheTargetIsMetOnlyByAllOfItsParts(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, phase, want string
		change            func(*story)
	}{
		{"all is well", "steady", "MET", func(*story) {}},
		{"only remote is slow", "steady", "MISSED", func(s *story) { s.changeRemote(func(s *bench.Sample) { s.Latency = 500 }) }},
		{"nothing is remote", "steady", "NOT SHOWN", func(s *story) { s.changeRemote(func(s *bench.Sample) { s.From = "disk" }) }},
		{"half the wakes", "steady", "NOT SHOWN", func(s *story) { s.at("load", 4).Played.Samples = nil }},
		{"a minute", "steady=1m", "NOT SHOWN", func(*story) {}},
	} {
		s := newStory(t, c.phase)
		c.change(s)
		if notes := strings.Join(s.merge(t).Report.Notes, "\n"); !strings.Contains(notes, "The target is "+c.want) {
			t.Errorf("%s: want %s in\n%s", c.name, c.want, notes)
		}
	}
}

func TestAReportSaysWhatIsWrongOrMissing(t *testing.T) {
	t.Parallel()
	stall := func(s *story) {
		s.at("load", 6).Faults = []checker.Fault{{Kind: "freeze", Target: "machine-6"}}
	}
	for want, change := range map[string]func(*story){
		"the client at place 4 did not play":  func(s *story) { s.at("load", 4).Played = nil },
		"place 3 has not registered":          func(s *story) { s.at("register", 3).Error = "too slow" },
		"place 4 has audited only 9":          func(s *story) { s.at("audit", 4).Tally.Audited = 9 },
		"1 answers were wrong":                func(s *story) { s.at("load", 3).Tally = &bench.Tally{Wrong: []string{"a checksum"}} },
		"at place 7, no fault explains":       func(s *story) { s.at("audit", 7).Dead = []string{"node"} },
		"machine-6 says that its stall":       func(s *story) { s.at("load", 6).Faults = nil },
		"the first client recorded no":        func(s *story) { s.at("load", 3).History = nil },
		checker.ErrIntact.Error() + ": actor": func(s *story) { s.at("load", 3).History.Links = []checker.Link{{Op: 1}} },
	} {
		s := newStory(t, "stall")
		stall(s)
		s.at("load", 3).History = new(checker.History)
		before := fmt.Sprint(s.merge(t).Err)
		change(s)
		if after := fmt.Sprint(s.merge(t).Err); strings.Contains(before, want) || !strings.Contains(after, want) {
			t.Errorf("want %q only in the second of:\n%s\nand:\n%s", want, before, after)
		}
	}
}

func TestRecordsOfTwoPlansAreNotMerged(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for place := range 2 {
		if err := newStory(t, "steady=1s").at("setup", place).write(dir); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Merge(dir); err == nil || !strings.Contains(err.Error(), "another plan") {
		t.Errorf("got %v", err)
	}
}

func TestARehearsalGivesTheCosts(t *testing.T) {
	t.Parallel()
	s := newStory(t, "steady")
	rehearsal := s.merge(t)
	actorDisk := 3*12<<30/int64(s.plan.Active+s.plan.Cold) - 3*s.plan.Shape().Size()
	want := Costs{WakesPerCore: 0.5, WakeShare: 1, ActorDisk: actorDisk}
	if got, err := rehearsal.Costs(); err != nil || got.String() != want.String() {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}

	s.changeRemote(func(s *bench.Sample) { s.Latency = 600 })
	if _, err := s.merge(t).Costs(); err == nil {
		t.Error("a rehearsal that missed the target gave costs")
	}
}

func TestAFaultWithNoPlannedTargetIsTakenFromTheRecords(t *testing.T) {
	t.Parallel()
	s := newStory(t, "leader", "writer")
	s.at("load", 1).Faults = []checker.Fault{{Span: checker.Span{Start: 10 * time.Second}, Target: "machine-1"}}
	if err := fmt.Sprint(s.merge(t).Err); !strings.Contains(err, "no record of any machine says that its writer happened") {
		t.Errorf("with no record of the second fault, got %s", err)
	}
	s.at("load", 5).Faults = []checker.Fault{{Span: checker.Span{Start: 70 * time.Second}, Target: "machine-5"}}
	slow := &s.at("load", 3).Played.Samples[6*75]
	slow.Latency = 5000
	slow.From = "remote"
	for lastNode, want := range map[string]string{"machine-5": "within", "machine-6": "OVER"} {
		slow.LastNode = lastNode
		notes := s.merge(t).Report.Notes
		i := slices.IndexFunc(notes, func(note string) bool { return strings.Contains(note, "bystanders of phase 1 writer") })
		if i < 0 || !strings.Contains(notes[i], want) {
			t.Errorf("with a slow actor of %s, want %q in %q", lastNode, want, notes)
		}
	}
}
