package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// These tests play the bounds of docs/waiting.md on virtual time. The guests obey the table as a node's actors do.

// guest is a model of an actor and its one request.
type guest struct {
	State
	key int

	size, step int64         // It grows by step in each crowdStep on a worker, up to size.
	work       time.Duration // It then computes for so long.
	callee     *guest        // Before it computes, it calls this guest, again and again until that has answered.
	spins      bool          // It computes while it waits for that answer.
	restore    time.Duration // Its wake takes so long.
	deadline   time.Time     // Its request is refused then, unless it has been delivered.

	reached    int64
	called     bool
	delivered  time.Time
	answered   time.Time
	refused    bool
	ranAt      time.Time // ranAt is when it last ran, or had no reason to.
	restoredAt time.Time // restoredAt is when its restore ends.
	freedAt    time.Time // freedAt is when its lowering or its last save ends.
}

// host is a model of a node.
type host struct {
	table  *Table[int]
	now    time.Time
	guests []*guest
	made   int

	save      time.Duration
	savesFail bool
	savesHang bool

	longestStill time.Duration // longestStill is the longest that delivered work has stood still.
	mostHeld     int64
}

func newHost(workers int) *host {
	return &host{table: New(workers, crowdMemory, new(Predictor[int])), now: start, save: time.Second}
}

// send has a request come for a guest that is expected to need so much RAM.
func (h *host) send(g *guest, expect int64) *guest {
	g.key = h.made
	g.State = State{Wants: true, Since: h.now, Expect: expect, Deadline: g.deadline}
	h.made++
	h.guests = append(h.guests, g)
	return g
}

// tick plays one crowdStep.
func (h *host) tick() {
	for _, g := range h.guests {
		h.table.Update(g.key, g.State)
	}
	h.table.Plan(h.now)
	var held int64
	for _, g := range slices.Clone(h.guests) {
		switch {
		case g.Awake:
			h.playAwake(g)
		case g.Wants:
			h.playWake(g)
		default:
			h.playSleep(g)
		}
		held += g.Bytes
	}
	h.mostHeld = max(h.mostHeld, held)
	h.now = h.now.Add(crowdStep)
}

func (h *host) remove(g *guest) {
	h.table.Remove(g.key)
	h.guests = slices.DeleteFunc(h.guests, func(other *guest) bool { return other == g })
}

// playWake restores a guest once it has a worker. A restore that has begun goes on, even if its request is refused meanwhile.
func (h *host) playWake(g *guest) {
	g.refused = !g.deadline.IsZero() && h.now.After(g.deadline)
	if g.restoredAt.IsZero() && h.table.Order(g.key) == Run {
		g.restoredAt = h.now.Add(g.restore)
	}
	switch {
	case g.restoredAt.IsZero() && g.refused:
		h.remove(g)
	case g.restoredAt.IsZero() || h.now.Before(g.restoredAt):
	case g.refused:
		g.State = State{Wants: true, Awake: true, Idle: true, Bytes: g.Expect}
	default:
		g.delivered = h.now
		g.ranAt = h.now
		g.reached = min(g.Expect, g.size)
		h.resume(g)
	}
}

// resume reports a guest as running, with all its memory.
func (h *host) resume(g *guest) {
	g.State = State{Wants: true, Awake: true, Answering: true, MayStepAside: true, Floor: crowdFloor, Bytes: g.reached, Expect: g.reached}
	g.Calling = g.called && g.callee.answered.IsZero()
}

func (h *host) playAwake(g *guest) {
	turn := h.table.Turn(g.key)
	running := g.Wants && h.table.Order(g.key) == Run
	blocked := g.Calling && g.callee.answered.IsZero() && !g.spins
	if blocked {
		g.ranAt = h.now
	}
	if g.called && g.callee.refused {
		g.callee.refused = false
		g.callee.deadline = h.now.Add(10 * time.Second)
		g.callee.restoredAt = time.Time{}
		h.send(g.callee, jobGuess)
	}
	switch {
	case g.Idle:
		h.sleep(g)
		return
	case g.Moving != NoMove && (h.now.Before(g.freedAt) || h.savesHang):
	case g.Moving != NoMove:
		g.Ladder = Ladder{Rung: Parked}
		g.Bytes = crowdFloor
	case turn.StepAside:
		g.Wants = false
		g.SteppedAside = true
		g.Moving = h.table.Move(g.key)
		g.freedAt = h.now.Add(h.save)
	case running && (turn.Withheld || blocked):
		g.Wants = false
	case running:
		h.run(g)
		g.Wants = g.Wants && !turn.Ending
	case !g.Wants && !blocked:
		g.Wants = true
		g.Since = h.now
	}
	if g.Awake {
		h.longestStill = max(h.longestStill, h.now.Sub(g.ranAt))
	}
}

// run lets a guest compute for one crowdStep.
func (h *host) run(g *guest) {
	g.ranAt = h.now
	switch {
	case g.reached < g.size:
		g.reached = min(g.reached+g.step, g.size)
	case g.callee != nil && !g.called:
		g.called = true
		g.callee.refused = true // It is sent like a repeat.
	case g.callee == nil || !g.callee.answered.IsZero():
		g.work -= crowdStep
	}
	h.resume(g)
	if g.work <= 0 {
		g.answered = h.now
		h.sleep(g)
	}
}

func (h *host) sleep(g *guest) {
	g.State = State{Bytes: g.Bytes, Saving: true}
	g.freedAt = h.now.Add(h.save)
}

// playSleep saves a guest that is asleep, and then closes it if its RAM is wanted.
func (h *host) playSleep(g *guest) {
	if g.Saving && !h.savesHang && !h.now.Before(g.freedAt) {
		g.Pinned = h.savesFail
		g.Saving = h.savesFail
	}
	if order := h.table.Order(g.key); !g.Saving && (order == Evict || order == Displace) {
		h.remove(g)
	}
}

func (h *host) unfinished() (n int) {
	for _, g := range h.guests {
		if g.Awake || g.Wants {
			n++
		}
	}
	return n
}

// Requests that never end keep coming. The node lets in only so many, and each of those gets its turns.
func TestDeliveredWorkStandsStillForOneRoundOfTurnsAtMost(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newHost(2 + random.IntN(7))
		h.save = time.Duration(1+random.IntN(4)) * time.Second
		size := (200 + random.Int64N(700)) * mib
		for h.now.Sub(start) < 10*time.Minute {
			if random.IntN(50) == 0 {
				h.send(&guest{size: size, work: time.Hour, deadline: h.now.Add(time.Minute)}, size)
			}
			h.tick()
		}
		admitted := 0
		for _, g := range h.guests {
			if g.Awake {
				admitted++
			}
		}
		if admitted != int(2*crowdMemory/size) {
			t.Errorf("with seed %d, %d actors of %d MiB are at work", seed, admitted, size/mib)
		}
		// A round has the other actors' turns, shared among the places in RAM, and one lowering for each actor that waits or leaves.
		places := max(int((crowdMemory-crowdMemory/16-int64(admitted)*crowdFloor)/size), 1)
		bound := time.Duration((admitted-1)/places)*firstAnswerStay + time.Duration(admitted-places+1)*(h.save+3*crowdStep)
		if h.longestStill > bound {
			t.Errorf("with seed %d, a request stood still for %v, and the bound is %v", seed, h.longestStill, bound)
		}
	}
}

// Builds that seemed small have grown far past the cap, and go on for an hour. Short requests come one after another, and then more builds.
func TestBuildsPastTheCapShutOutNoShortRequest(t *testing.T) {
	const builds, size = 5, 600 * mib
	for _, guessed := range []bool{false, true} {
		h := newHost(4)
		for range builds {
			h.send(&guest{size: size, step: 40 * mib, work: time.Hour}, jobGuess)
		}
		for h.now.Sub(start) < 5*time.Minute {
			h.tick()
		}
		send := func(g *guest) *guest {
			if !guessed {
				return h.send(g, jobGuess)
			}
			h.send(g, size).Guessed = true
			return g
		}
		for i := range 10 {
			short := send(&guest{size: jobGuess, work: crowdStep, deadline: h.now.Add(30 * time.Second)})
			for short.answered.IsZero() {
				h.tick()
				if short.refused {
					t.Fatalf("short request %d was refused, and its size was a guess: %v", i, guessed)
				}
			}
		}
		for range 10 {
			send(&guest{size: size, step: 40 * mib, work: time.Hour, deadline: h.now.Add(time.Minute)})
		}
		for end := h.now.Add(2 * time.Minute); h.now.Before(end); {
			h.tick()
		}
		if got := h.unfinished(); got != builds+1 {
			t.Errorf("%d builds are at work, and the later ones' sizes were guesses: %v", got, guessed)
		}
	}
}

// Guests are expected to be small, and grow. The store fails or hangs for a minute in every three.
func TestGrowthAndFailingSavesNeitherFloodNorWedgeTheNode(t *testing.T) {
	const largest, step = 600 * mib, 20 * mib
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 2))
		workers := 2 + random.IntN(4)
		h := newHost(workers)
		answered := 0
		var all []*guest
		for h.now.Sub(start) < 9*time.Minute {
			outage := h.now.Sub(start)/time.Minute%3 == 1
			h.savesFail = outage && seed%2 == 0
			h.savesHang = outage && seed%2 == 1
			if random.IntN(20) == 0 {
				g := &guest{size: jobGuess + random.Int64N(largest-jobGuess), step: step, deadline: h.now.Add(10 * time.Second)}
				g.work = time.Duration(1+random.IntN(20)) * crowdStep
				all = append(all, h.send(g, jobGuess))
			}
			h.tick()
		}
		for end := h.now.Add(time.Minute); h.unfinished() > 0; h.tick() {
			if h.now.After(end) {
				t.Fatalf("with seed %d, %d requests are unfinished a minute after the load has ended", seed, h.unfinished())
			}
		}
		for _, g := range all {
			if !g.answered.IsZero() {
				answered++
			}
		}
		if bound := crowdMemory + largest + 2*int64(workers)*step; h.mostHeld > bound || answered < 40 {
			t.Errorf("with seed %d, the actors held %d MiB, where the bound is %d, and %d answered", seed, h.mostHeld/mib, bound/mib, answered)
		}
	}
}

// Crowds of guests that seem small each turn out to need most of the RAM. Only the first crowd takes the node by surprise.
func TestACrowdThatHasOutgrownTheNodeIsThenLetInAFewAtATime(t *testing.T) {
	const size, step, work = 600 * mib, 40 * mib, time.Second
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 5))
		workers := 1 + random.IntN(3)
		h := newHost(workers)
		// Three are let in at once, and each needs the node for its growth, its work, its save and perhaps a lowering.
		bound := 3*(time.Duration(size/step)*crowdStep+work+2*h.save) + stopFor
		for crowd := range 3 {
			var all []*guest
			for range 8 + random.IntN(12) {
				all = append(all, h.send(&guest{size: size, step: step, work: work}, jobGuess))
			}
			for end := h.now.Add(10 * time.Minute); h.unfinished() > 0 && h.now.Before(end); {
				h.tick()
			}
			for _, g := range all {
				if took := g.answered.Sub(g.delivered); g.answered.IsZero() || crowd > 0 && took > bound {
					t.Fatalf("with seed %d, a request of crowd %d took %v after its delivery, and the bound is %v", seed, crowd, took, bound)
				}
			}
		}
	}
}

// Each guest needs most of the RAM, and calls the next. Together they are far past what the node lets in of other work.
func TestChainsOfCallsEnd(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 3))
		h := newHost(1 + random.IntN(4))
		var firsts []*guest
		for range 1 + random.IntN(3) {
			var g *guest
			for range 2 + random.IntN(5) {
				g = &guest{size: (400 + random.Int64N(400)) * mib, step: 100 * mib, work: time.Second, callee: g, spins: random.IntN(2) == 0}
			}
			firsts = append(firsts, h.send(g, jobGuess))
		}
		for slices.ContainsFunc(firsts, func(g *guest) bool { return g.answered.IsZero() }) {
			h.tick()
			if h.now.Sub(start) > time.Hour {
				t.Fatalf("with seed %d, %d actors have waited for each other for an hour", seed, h.unfinished())
			}
		}
	}
}

// Restores and saves are slow, as on a disk that others use too. The load is a multiple of what the workers can serve, and then half of it.
func TestOverloadKeepsItsGoodputAndEndsWithTheLoad(t *testing.T) {
	const work, wait, phase = 500 * time.Millisecond, 10 * time.Second, 3 * time.Minute
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 4))
		workers := 2 + random.IntN(3)
		h := newHost(workers)
		restore := time.Duration(2+2*random.IntN(10)) * crowdStep
		h.save = restore
		perStep := float64(workers) * float64(crowdStep) / float64(restore+work+crowdStep)
		var all []*guest
		offer := func(load float64) (answered int, slowest time.Duration) {
			measureFrom := h.now.Add(time.Minute)
			due := 0.0
			for end := h.now.Add(phase); h.now.Before(end); h.tick() {
				for due += load * perStep; due >= 1; due-- {
					g := &guest{size: 50 * mib, work: work, deadline: h.now.Add(wait)}
					g.restore = restore / 2 * time.Duration(1+random.IntN(3))
					all = append(all, h.send(g, g.size))
				}
			}
			for _, g := range all {
				if g.answered.After(measureFrom) {
					answered++
					slowest = max(slowest, g.answered.Sub(g.deadline)+wait)
				}
			}
			return answered, slowest
		}
		load := []float64{1.5, 2}[seed%2]
		capacity := perStep * float64((phase-time.Minute)/crowdStep)
		if answered, _ := offer(load); float64(answered) < 0.92*capacity {
			t.Errorf("with seed %d and restores of %v, %d of a possible %.0f were answered", seed, restore, answered, capacity)
		}
		if answered, slowest := offer(0.5); float64(answered) < 0.48*capacity || slowest > 3*(restore+work) {
			t.Errorf("with seed %d, once the load had fallen, %d were answered, and the slowest took %v", seed, answered, slowest)
		}
	}
}
