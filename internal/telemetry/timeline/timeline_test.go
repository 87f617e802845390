package timeline

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// life makes the steps that a node would.
type life struct {
	actor.Record
	now time.Time
}

func newLife() *life { return &life{now: time.Unix(1_800_000_000, 0).UTC()} }

func (l *life) wake(node, tier string) {
	l.now = l.now.Add(time.Minute)
	l.Record = Activated(ownership.Activate(l.Record, actor.Holder{Node: node, Boot: 1}), tier, l.now).Record
}

func (l *life) call() {
	l.Record = ownership.Deliver(l.Record, actor.Entry{Seq: l.Seq + 1, Epoch: max(l.Epoch, l.Head.Epoch+1)}).Record
}

func (l *life) save(step func(actor.Record, ownership.Checkpoint) ownership.Step) {
	l.now = l.now.Add(10 * time.Second)
	c := ownership.Checkpoint{Head: actor.Head{Epoch: max(l.Epoch, l.Head.Epoch+1)}, Seq: l.Seq}
	l.Record = Committed(l.Record, step(l.Record, c), l.now).Record
}

func (l *life) crash(end End, cause string) {
	l.Record = Abandoned(l.Record, ownership.Abandon(l.Record), end, cause, l.now).Record
}

func (l *life) visit(node, tier string) {
	l.wake(node, tier)
	l.call()
	l.save(ownership.CommitAndRelease)
}

func TestAMoveAndARollback(t *testing.T) {
	l := newLife()
	at := func(seconds time.Duration) time.Time { return newLife().now.Add(seconds * time.Second) }
	l.visit("ann", "template")
	l.wake("bob", "remote")
	l.call()
	l.save(ownership.Commit)
	l.Record = Thawed(l.Record, "memory")
	l.call()
	l.call()
	l.crash(Crashed, "the guest exited")
	l.wake("bob", "disk")
	l.call()
	want := []actor.TimelineEntry{
		{Node: "ann", Began: at(60), Ended: at(70), Wakes: map[string]uint64{"template": 1}, FirstEpoch: 1, LastEpoch: 1,
			Requests: &actor.SeqRange{First: 1, Last: 1}, Checkpoints: 1, Checkpoint: 1, End: "slept"},
		{Node: "bob", MovedFrom: "ann", Began: at(130), Ended: at(140), Wakes: map[string]uint64{"remote": 1, "memory": 1},
			FirstEpoch: 2, LastEpoch: 3,
			Requests: &actor.SeqRange{First: 2, Last: 4}, Checkpoints: 1, Checkpoint: 2,
			End: "crashed", Cause: "the guest exited", RolledBack: true, Lost: &actor.SeqRange{First: 3, Last: 4}},
		{Node: "bob", Began: at(200), Wakes: map[string]uint64{"disk": 1}, FirstEpoch: 4, LastEpoch: 4,
			Requests: &actor.SeqRange{First: 5, Last: 5}, Checkpoint: 2},
	}
	if got := Entries(l.Record); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}

	got := Entries(Rebuilt(l.Record, ownership.Rebuild(l.Record, 1e15), l.now))
	if len(got) != 4 || got[2].End != "unknown" || got[2].LastEpoch != 4 || got[3].End != "restored" || !got[3].RolledBack ||
		got[3].Checkpoint != 2 {
		t.Errorf("after a restore: %+v", got)
	}
}

func TestQuietStaysAreFoldedAndLoseNoCount(t *testing.T) {
	l := newLife()
	l.visit("ann", "template")
	for range 1000 {
		l.visit("bob", "memory")
	}
	entries := Entries(l.Record)
	if len(entries) != neverMerged+2 || entries[1].MovedFrom != "ann" {
		t.Fatalf("%+v", entries)
	}
	const folded = 1000 - neverMerged
	if s := entries[1]; s.Wakes["memory"] != folded || s.Checkpoints != folded ||
		*s.Requests != (actor.SeqRange{First: 2, Last: folded + 1}) {
		t.Errorf("%+v", s)
	}
}

func TestRandomLivesAgreeWithTheRecordAndStaySmall(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLife()
		for range 400 {
			switch n := random.IntN(40); {
			case !l.Held():
				l.wake(fmt.Sprint("node-", random.IntN(4)), actor.Tiers[random.IntN(4)])
			case n < 20:
				l.call()
			case n < 25:
				l.save(ownership.Commit)
			case n < 39:
				l.save(ownership.CommitAndRelease)
			default:
				l.crash(Failed, strings.Repeat("é", 200))
			}
			entries := Entries(l.Record)
			var lost []actor.SeqRange
			for _, s := range entries {
				if s.Lost != nil {
					lost = append(lost, *s.Lost)
				}
			}
			last := entries[len(entries)-1]
			if last.LastEpoch != l.Epoch || last.Checkpoint != l.Head.Epoch || (last.End == "") != l.Held() ||
				!slices.Equal(lost, l.Lost[len(l.Lost)-len(lost):]) || len(l.Lost) > 0 && len(lost) == 0 {
				t.Fatalf("seed %d: the record is %+v, and the timeline %+v", seed, l.Record, entries)
			}
			if len(entries) > maxEntries || len(l.Timeline) > 320 {
				t.Fatalf("seed %d: %d stays in %d bytes", seed, len(entries), len(l.Timeline))
			}
		}
	}
}

func FuzzADamagedTimelineStartsAfresh(f *testing.F) {
	l := newLife()
	l.visit("ann", "template")
	l.wake("bob", "disk")
	for n := range len(l.Timeline) + 1 {
		f.Add(l.Timeline[:n])
	}
	f.Fuzz(func(t *testing.T, packed string) {
		l := newLife()
		l.Timeline = packed
		l.visit("cy", "remote")
		if entries := Entries(l.Record); entries[len(entries)-1].Node != "cy" {
			t.Errorf("%+v", entries)
		}
	})
}

// BenchmarkAVisit reports what a wake and a sleep add, in time and in the record's bytes.
func BenchmarkAVisit(b *testing.B) {
	for _, nodes := range []int{1, 4} {
		b.Run(fmt.Sprint("nodes=", nodes), func(b *testing.B) {
			l := newLife()
			for i := 0; b.Loop(); i++ {
				l.visit(fmt.Sprint("node-", 100+i%nodes), "disk")
			}
			b.ReportMetric(float64(len(l.Timeline)), "bytes")
		})
	}
}
