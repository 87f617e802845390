package lifecycle

import (
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// allDue returns every action that the facts call for, in the order in which Next offers them.
func allDue(f Facts) []Action {
	var actions []Action
	for action := Next(&f); action != Wait; action = Next(&f) {
		actions = append(actions, action)
		f.Skip(action)
	}
	return actions
}

func TestNextOffersTheActionsThatAreDueInOrder(t *testing.T) {
	now := time.Unix(1e9, 0)
	later := now.Add(time.Second)
	call := &Request{Fence: 1, Queued: now}
	pause := &Request{Fence: 1, Pause: true}
	fork := &Request{Fence: 1, Fork: true}

	asleep := func(f Facts) Facts {
		f.Now = now
		return f
	}
	running := func(f Facts, inc Incarnation) Facts {
		inc.Fence = 1
		inc.Epoch = 1
		inc.LastBusy = now
		f.Now = now
		f.HasInstance = true
		f.Inc = &inc
		return f
	}
	frozen := func(f Facts, inc Incarnation) Facts {
		f.Frozen = true
		return running(f, inc)
	}

	for _, c := range []struct {
		name  string
		facts Facts
		want  []Action
	}{
		{"an actor that was busy just now waits", running(Facts{}, Incarnation{}), nil},
		{"a request is delivered", running(Facts{Head: call}, Incarnation{}), []Action{Deliver}},
		{"a request waits for the one before it", running(Facts{Head: call}, Incarnation{AwaitingResponse: true, Working: 1}), nil},
		{
			"a checkpoint that is due comes before a delivery",
			running(Facts{Head: call}, Incarnation{Dirty: true, DueAt: now}),
			[]Action{Cut, Deliver},
		},
		{
			"a failure, a commit, a reboot and new limits come first",
			running(Facts{Broken: true, Rebooting: true, LimitsWaiting: true, Head: call}, Incarnation{Uploading: now, UploadEnded: true}),
			[]Action{Fail, Commit, Reboot, SetLimits, Leave, Freeze},
		},
		{
			"a request under another fence is rejected before it can be delivered",
			running(Facts{Head: &Request{Fence: 2}}, Incarnation{}),
			[]Action{RejectStale, Deliver},
		},
		{"a sleeping actor waits for a worker", asleep(Facts{Head: call}), []Action{Fetch}},
		{"a sleeping actor wakes on its worker", asleep(Facts{Head: call, Order: schedule.Run}), []Action{Fetch, Wake}},
		{
			"a request that has waited too long goes elsewhere",
			asleep(Facts{Head: &Request{Fence: 1, WorkerWait: time.Millisecond}}),
			[]Action{Fetch, TryElsewhere},
		},
		{
			"a drop comes before a hint, and a hint before its fill",
			asleep(Facts{Arriving: true, DropAsked: true, FillReasons: FillReasons{HintedUntil: later}, Move: schedule.Fill}),
			[]Action{Fetch, Drop, CheckHint, Move},
		},
		{"a cached instance is evicted", asleep(Facts{HasInstance: true, Frozen: true, Order: schedule.Evict}), []Action{Drop}},
		{"a move in progress is looked at", asleep(Facts{Moving: true}), []Action{Move}},
		{"a pause has its turn", running(Facts{Head: pause}, Incarnation{}), []Action{BeginPause}},
		{"a pause waits for a response to begin", running(Facts{Head: pause}, Incarnation{AwaitingResponse: true, Working: 1}), nil},
		{"a pause waits for a fork", running(Facts{Head: pause, Forking: true}, Incarnation{}), []Action{FinishFork}},
		{"a paused guest is frozen", running(Facts{Pausing: true}, Incarnation{Dirty: true}), []Action{Leave, Freeze}},
		{"a paused guest is then saved", frozen(Facts{Pausing: true}, Incarnation{Dirty: true}), []Action{Leave, Cut}},
		{"a saved guest is released", frozen(Facts{}, Incarnation{}), []Action{Release}},
		{"a guest is not released during its upload", frozen(Facts{}, Incarnation{Uploading: now}), nil},
		{"a fork has its turn", running(Facts{Head: fork}, Incarnation{}), []Action{BeginFork}},
		{
			"a fork has the actor saved, and holds requests back",
			running(Facts{Head: call, Forking: true}, Incarnation{Dirty: true, Awaited: 1}),
			[]Action{FinishFork, Cut},
		},
		{"a drain watches open streams", running(Facts{Draining: true}, Incarnation{Working: 1, Open: 1}), []Action{EndStreams}},
		{
			"a hold goes on after a drain that was undone",
			frozen(Facts{}, Incarnation{HoldUntil: later}),
			[]Action{ResumeHold, Release},
		},
	} {
		if got := allDue(c.facts); !slices.Equal(got, c.want) {
			t.Errorf("%s: the actions are %v, want %v", c.name, got, c.want)
		}
	}
}
