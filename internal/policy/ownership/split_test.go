package ownership

import (
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// saved commits a checkpoint as a node would. If splits is set, the last request is open in it.
func saved(r actor.Record, splits bool, lived time.Duration) actor.Record {
	c := Checkpoint{Head: actor.Head{Epoch: r.Head.Epoch + 1, Build: "b"}, Seq: r.Seq, Splits: splits, Lived: lived}
	if splits {
		c.Open = []actor.SeqRange{{First: r.Seq, Last: r.Seq}}
	}
	c.Fallbacks = NextFallbacks(r, c)
	return Commit(r, c).Record
}

// splitHead returns a record whose head, checkpoint 6, is split.
func splitHead() actor.Record {
	r := Activate(actor.Record{UID: uid}, ann).Record
	for range 5 {
		r = saved(deliver(r), false, time.Second)
	}
	return saved(deliver(r), true, time.Second)
}

func TestTheHeadBeforeASplitIsAFallbackUntilTheRequestIsOver(t *testing.T) {
	r := splitHead()
	for _, splits := range []bool{true, true, false} {
		if got := r.FallbackNumbers(); !slices.Equal(got, []actor.Epoch{5, 2, 1, 0}) {
			t.Fatalf("checkpoint %d has the fallbacks %v", r.Head.Epoch, got)
		}
		r = saved(r, splits, time.Second)
	}
	if got := r.FallbackNumbers(); !slices.Equal(got, []actor.Epoch{2, 1, 0}) || r.Split != actor.NotSplit {
		t.Errorf("it ends with split %d, and the fallbacks %v", r.Split, got)
	}
}

func TestFallbacksMoveOnThoughEveryRequestIsSplit(t *testing.T) {
	r := saved(splitHead(), false, ProofOfLife)
	for range 3 {
		r = saved(saved(deliver(r), true, ProofOfLife), false, time.Second)
	}
	if got := r.FallbackNumbers(); !slices.Equal(got, []actor.Epoch{11, 9, 1, 0}) {
		t.Errorf("checkpoint %d has the fallbacks %v", r.Head.Epoch, got)
	}
}

func TestASplitHeadGetsOneTry(t *testing.T) {
	exitAfter := func(life Life) func(actor.Record) actor.Record {
		return func(r actor.Record) actor.Record { return Exit(r, life, "exit 1", time.Now()).Record }
	}
	exit := exitAfter(Life{Asked: true, CalledOut: true})
	crash := func(r actor.Record) actor.Record { return Abandon(r).Record }
	refused := func(r actor.Record) actor.Record { return FailRestore(r, "no RAM", time.Now()).Record }
	wake := func(r actor.Record) actor.Record { return Activate(r, ann).Record }
	save := func(r actor.Record) actor.Record { return saved(r, false, time.Second) }
	reboot := func(r actor.Record) actor.Record {
		return Reboot(r, Checkpoint{Head: actor.Head{Epoch: 99}, Seq: r.Seq}, actor.Reboot{Key: 1}).Record
	}
	moreRAM := func(r actor.Record) actor.Record {
		s, err := SetLimits(r, actor.LimitChange{To: actor.Limits{Memory: 1 << 30}})
		if err != nil {
			t.Fatal(err)
		}
		return s.Record
	}
	for name, c := range map[string]struct {
		steps []func(actor.Record) actor.Record
		fatal bool
	}{
		"the guest that was cut exits":      {steps(exit), false},
		"so does the restored one":          {steps(exit, wake, exit), true},
		"it exits after its node's crash":   {steps(crash, wake, deliver, exit), true},
		"it is saved before it answers":     {steps(crash, wake, save, exit), true},
		"it exits with no request":          {steps(crash, wake, exitAfter(Life{})), true},
		"a request ends it, with no call":   {steps(crash, wake, deliver, exitAfter(Life{Asked: true})), false},
		"it has answered":                   {steps(crash, wake, deliver, save, exit, wake, exit), false},
		"only its nodes crash":              {steps(crash, wake, crash, wake, crash), false},
		"its restore fails":                 {steps(crash, wake, refused), false},
		"the request ended before any exit": {steps(save, exit, wake, exit), false},
		"it is given more RAM":              {steps(exit, wake, exit, moreRAM), false},
		"it exits even then":                {steps(exit, wake, exit, moreRAM, wake, exit), true},
		"it is rebooted":                    {steps(exit, wake, exit, wake, reboot), false},
	} {
		r := splitHead()
		for _, step := range c.steps {
			r = step(r)
		}
		if fatal := r.Split == actor.SplitFatal; fatal != c.fatal || fatal && (!CrashLooping(r) || r.FallbackNumbers()[0] != 5) {
			t.Errorf("if %s, it has split %d, and the fallbacks %v", name, r.Split, r.FallbackNumbers())
		}
	}
}

func steps(all ...func(actor.Record) actor.Record) []func(actor.Record) actor.Record { return all }
