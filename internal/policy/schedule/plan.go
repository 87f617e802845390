package schedule

import (
	"cmp"
	"slices"
	"time"
)

// longWait is how long actors that are in RAM may go ahead of one that has no room there.
// It is also how long an actor must be busy to count as long busy. It is a judgement.
const longWait = 2 * time.Second

// tally is what one Plan knows of the actors. Plan counts it afresh, and updates it with each decision.
type tally[K comparable] struct {
	waiting []*entry[K] // These actors want a worker, and are in the order of their turns.
	idle    []*entry[K] // These have a worker, and could give it up.
	busy    []*entry[K] // These have a worker, and are not idle.
	frozen  []*entry[K] // These sleep in RAM, on whatever rung.
	quiet   []*entry[K] // These are awake without a worker, and could be lowered.
	rising  []*entry[K] // These are being filled, or have a reason to be.
	// background has the awake actors that would sleep if their RAM were needed.
	background []*entry[K]
	crowd[K]
	claim[K]
	overrun[K]
	stage[K]
	storm

	// These fields count actors.
	running        int // They have a worker.
	stopped        int // They are awake, and have no worker.
	contenders     int // They lack nothing but a worker.
	insisting      int // They are contenders, and will not try another node.
	unblocked      int // They are contenders, and have State.Unblocked set.
	booting        int // They have State.Booting set, and are busy on a worker or insisting.
	saving         int // They have a worker or could have one, but wait for a save.
	fetching       int // They use the link to the store, without a worker.
	slowed         int // They use the link to the store, with a worker or between two turns on one.
	blocked        int // They wait although a worker is free, and lack only RAM.
	blockedBySaves int // They are blocked, and the RAM will be free after a save.
	loading        int // They have a request, and much of their memory is still in their images.
	lowered        int // They are below the top rung, or on their way there.

	// These fields count bytes of RAM.
	used         int64 // All actors hold this much, including what those with a worker will grow by.
	spare        int64 // The idle and frozen actors hold this much.
	longBusy     int64 // The actors that have been awake and busy for longer than longWait hold this much.
	ifAllParked  int64 // The sleeping guests would hold this much if all were parked.
	compressible int64 // To compress the frozen guests would free this much.
	largest      int64 // The largest actor holds this much when it is awake.
	largestRise  int64 // One wake from the lowest rung would take at most this much.

	// disk is the bytes that images hold on the node's disk.
	disk int64
	// shortest is the least State.Length among the contenders.
	shortest time.Duration
	// overdue is set if there is no time for lowering, because a worker or a long queue has long waited for RAM.
	overdue bool
}

func (e *entry[K]) inRAM() bool { return e.Bytes > 0 }

// ready reports whether the actor can run without first taking much more RAM.
func (e *entry[K]) ready() bool { return e.inRAM() && e.Rung == Frozen && (!e.Imaged || e.Awake) }

// growth is the RAM that an actor is expected to take, beyond what it holds.
func (e *entry[K]) growth() int64 { return max(e.Expect-e.Bytes, 0) }

// Plan decides afresh, and returns the actors that have a new order, move or turn.
func (t *Table[K]) Plan(now time.Time) (changed []K) {
	t.nextWakes.expire(now)
	c := t.count(now)
	t.checkGrants(&c, now)
	t.formLine(&c, now)
	t.chooseHead(&c, now)
	unserved, wanted := t.admit(&c, now)

	d := demand{wakes: wanted}
	t.admitFills(&c, &d, unserved, now)
	excess, spared := t.makeRoom(&c, d, now)
	unserved, excess = t.reclaimWorkers(&c, unserved, excess, now)
	excess = t.reclaimRAM(&c, excess-t.churnHeadroom(), now)

	t.starved = unserved > 0
	t.unserved = unserved
	t.awaitsRAM = unserved > c.contenders
	t.pressed = excess > spared
	t.saving = c.saving
	t.diskUsed = c.disk
	t.roomToLoadWhole = t.findRoomToLoadWhole(&c)
	t.settle(&c)

	for _, e := range t.entries {
		if e.order != e.reportedOrder || e.move != e.reportedMove || e.turn != e.reportedTurn {
			e.reportedOrder = e.order
			e.reportedMove = e.move
			e.reportedTurn = e.turn
			changed = append(changed, e.key)
		}
	}
	return changed
}

// formLine puts the waiters in order, and takes out those that first need the link, a permit or a turn to be restored.
func (t *Table[K]) formLine(c *tally[K], now time.Time) {
	t.countTenants(c)
	t.countStorm(c, now)
	t.followWork(c, now)
	t.lineUp(c, now)
	if t.delay > slowLink {
		t.admitBytes(c, now)
		t.lineUp(c, now) // Another wake may now be the first.
	}
	t.holdBackUnpermitted(c)
	t.admitRestores(c)
}

// reclaimWorkers tells idle actors to yield, for the waiters that have no worker and for so many bytes of RAM.
// If that frees too few workers, it ends the turns of busy actors. It returns what is left of both needs.
func (t *Table[K]) reclaimWorkers(c *tally[K], unserved int, excess int64, now time.Time) (int, int64) {
	t.workerFree = c.running < t.workers
	t.oversubscribed = len(c.busy)+c.stopped > t.workers
	t.endTurns(c, len(c.idle))
	toYield := unserved + len(c.loaders)
	if toYield > 0 || excess > 0 {
		t.rank(c.idle, func(e *entry[K]) float64 {
			if e.Computing {
				return 0
			}
			return t.policy.Next(e.key, now).Seconds()
		})
		for _, e := range c.idle {
			if toYield > 0 || excess > 0 {
				e.order = Yield
				toYield--
				unserved--
				excess -= e.Bytes
			}
		}
	}
	t.keepQuotas(c)
	return unserved, excess
}

// reclaimRAM takes RAM from awake actors, once the sleeping and idle ones have given theirs. It returns what is left of excess.
func (t *Table[K]) reclaimRAM(c *tally[K], excess int64, now time.Time) int64 {
	excess = t.askToGiveWay(c, excess)
	t.enforceGrants(c, now)
	t.makeWay(c, now)
	t.lowerQuiet(c, excess-t.headroom()/2)
	return excess
}

// count makes the tally. It also takes back every order but Run, Load and Fetch.
func (t *Table[K]) count(now time.Time) (c tally[K]) {
	// The entries remain nearly in order from one plan to the next, so this is cheap however many wait.
	slices.SortStableFunc(t.entries, func(a, b *entry[K]) int { return a.Since.Compare(b.Since) })
	for _, e := range t.entries {
		t.timeSteps(e, now)
		c.used += e.Bytes
		c.countLadder(e)
		c.countPinned(e)
		e.turn = Turn{}
		e.passedOver = false
		switch {
		case e.Cold && e.order == Fetch:
			c.fetching++
		case e.hasWorker():
			e.order = Run
			c.countRunning(e, now)
		case e.order == Load:
			c.countLoader(e)
		case e.Awake:
			e.order = None
			c.countStopped(e, now)
		case e.Wants:
			e.order = None
			c.waiting = append(c.waiting, e)
		default:
			e.order = None
			if e.inRAM() {
				c.frozen = append(c.frozen, e)
				c.spare += e.Bytes
			}
		}
	}
	t.largest = c.largest
	return c
}

// timeSteps notes how long an actor's restore or its stepping aside took, once that has ended.
func (t *Table[K]) timeSteps(e *entry[K], now time.Time) {
	if e.restoring && (e.Answering || e.Idle || !e.Wants) {
		e.restoring = false
		if e.inRAM() {
			t.restores.observe(now.Sub(e.woken), now)
		}
	}
	if !e.asideAt.IsZero() && e.SteppedAside && e.Rung == Parked {
		e.loweringTook = now.Sub(e.asideAt)
		e.asideAt = time.Time{}
	}
}

// countRunning adds an actor that has a worker to the tally.
func (c *tally[K]) countRunning(e *entry[K], now time.Time) {
	c.running++
	c.used += e.growth()
	if e.Cold || e.Fresh {
		c.slowed++
	}
	if e.Saving {
		c.saving++
	}
	if e.Idle {
		c.idle = append(c.idle, e)
		c.spare += e.Bytes
		return
	}
	c.addBusy(e)
	c.countAwake(e, now.Sub(e.woken) > longWait)
}

// addBusy adds an actor that has a worker, and is not idle, to the tally.
func (c *tally[K]) addBusy(e *entry[K]) {
	c.busy = append(c.busy, e)
	if e.Booting {
		c.booting++
	}
}

// countStopped adds an actor that is awake without a worker to the tally.
func (c *tally[K]) countStopped(e *entry[K], now time.Time) {
	c.stopped++
	if e.loaded {
		c.countStaged(e, 1)
	}
	if e.ready() {
		c.used += e.growth()
	}
	if e.Wants {
		c.waiting = append(c.waiting, e)
	}
	if (e.Cold || e.Fresh) && !e.Blocked { // Otherwise each time slice would let one more cold wake onto the link.
		c.slowed++
	}
	switch {
	case e.MayGiveWay || e.QuietSince.IsZero():
		c.countAwake(e, now.Sub(e.woken) > longWait)
	case !e.Wants:
		c.quiet = append(c.quiet, e)
		c.countLasting(e)
	default:
		c.countLasting(e)
	}
}

// admitBytes is for when the link is slow. Cold wakes then take turns to fetch, a few at a time,
// and get at most half of the workers. Those that it holds back are as if they did not wait for one at all.
func (t *Table[K]) admitBytes(c *tally[K], now time.Time) {
	ahead := c.running - len(c.idle) + len(c.loaders) // These are in the line for workers, or have one.
	ready := 0                                        // These have their working sets, and are held back.
	c.waiting = slices.DeleteFunc(c.waiting, func(e *entry[K]) (heldBack bool) {
		switch {
		case e.Awake:
		case e.Fresh && 2*c.slowed >= t.workers:
			ready++
			return true
		case e.Fresh:
			c.slowed++
		case !e.Cold:
		case c.fetching+ready >= t.fetchers() || ahead+c.fetching >= t.workers+t.fetchers():
			return true // To fetch now would slow the running actors' faults, and then it would wait for a worker anyway.
		case e.Passing && (c.fetching+c.slowed > 0 || ahead >= t.workers || now.Sub(e.Since) < t.RefetchDelay()):
			return true // Its first choice has its bytes or will fetch them, and a later attempt will go there.
		case c.fetching+c.slowed > 0 || 2*(ahead+1) > t.workers:
			e.order = Fetch
			c.fetching++
			return true
		default: // It is alone and workers are spare, so it may fetch as it runs, which is a little quicker.
			c.slowed++
		}
		ahead++
		return false
	})
}

// admit gives out workers. It returns how many waiters got none, and the RAM that would let more of them start.
//
// An actor that is not on the top rung starts only if all that it will grow to fits. That is
// also what bounds unsaved bytes when the store is slow.
func (t *Table[K]) admit(c *tally[K], now time.Time) (unserved int, wanted int64) {
	lacking := 0 // This counts the waiters that RAM is being freed for.
	for i, e := range c.waiting {
		switch {
		case e.order == Displace:
		case t.isPassedOver(c, e):
			e.passedOver = true
		case t.awaitsOthersSave(c, e):
			e.turn.Withheld = true
		case t.lacksRAM(c, i, lacking > 0):
			e.turn.Withheld = e.Awake
			if c.running+c.blocked < t.workers {
				c.blocked++
				e.blockedAt = cmp.Or(e.blockedAt, now)
				c.overdue = c.overdue || now.Sub(e.blockedAt) > longWait
			}
			overdue := now.Sub(e.Since) > longWait
			if lacking < c.blocked+max(t.stageRoom(c, e), 0) || overdue && 2*lacking < t.workers || e == c.head && e.Awake {
				lacking++
				wanted += e.growth()
				if overdue {
					c.overdue = c.overdue || len(c.waiting) > 2*t.workers
					displace(c.waiting[i+1:], c.used-c.spare+wanted-t.memory)
				}
			}
		case c.running < t.workers || t.takeFromLoader(c, e):
			t.letIn(c, e, now)
			c.seat(e, now)
			continue
		case t.mayEnterStage(c, e, now):
			t.letIn(c, e, now)
			c.addLoader(e)
			continue
		default:
			c.countContender(e)
		}
		unserved++
	}
	t.displaceForHead(c, now)
	t.seatLoaders(c, now)
	if unserved == 0 {
		t.grants = t.grants[:0]
	}
	return unserved, wanted
}

// countContender adds a waiter that lacks nothing but a worker to the tally.
func (c *tally[K]) countContender(e *entry[K]) {
	if c.contenders == 0 || e.Length < c.shortest {
		c.shortest = e.Length
	}
	c.contenders++
	if !e.MayMove {
		c.insisting++
	}
	if !e.MayMove && e.Booting {
		c.booting++
	}
	if e.Unblocked {
		c.unblocked++
	}
	if c.inStorm(e) {
		c.dormantContenders++
		if !e.MayMove {
			c.dormantInsisting++
		}
	}
}

// seat gives an actor a worker.
func (c *tally[K]) seat(e *entry[K], now time.Time) {
	e.order = Run
	e.granted = now
	c.running++
	c.addBusy(e)
	if c.inStorm(e) {
		c.dormantRunning++
	}
}

// letIn takes a waiter out of the line, and gives it its RAM.
func (t *Table[K]) letIn(c *tally[K], e *entry[K], now time.Time) {
	t.leaveQueue(c, e, now)
	if !e.Awake || !e.ready() {
		e.roseAt = now
		e.returned = e.Awake
		e.admitted = max(e.Expect, e.Bytes)
		e.stoppedAt = time.Time{}
	}
	if e.Loading && !e.inRAM() {
		t.nextWakes.note(e.growth(), !e.blockedAt.IsZero(), now)
	}
	t.countTurn(c, e)
	e.blockedAt = time.Time{}
	if e.loaded {
		e.loaded = false
		c.countStaged(e, -1)
	}
	if e.Awake {
		if !e.ready() { // Otherwise countStopped has counted this.
			c.used += e.growth()
		}
		return
	}
	e.woken = now
	e.restoring = !e.inRAM() && !e.Booting
	e.wakeSince = e.Since
	if e.Since.Before(t.lastWake) { // As in lineUp, a long line of wakes must not keep the awake actors from their turns.
		e.wakeSince = t.lastWake
	}
	t.lastWake = now
	t.grants = append(t.grants[max(0, len(t.grants)+1-paceSample):], now)
	c.used += e.growth()
}

// rank sorts the highest score first.
func (t *Table[K]) rank(es []*entry[K], score func(*entry[K]) float64) {
	for _, e := range es {
		e.score = score(e)
	}
	slices.SortStableFunc(es, func(a, b *entry[K]) int { return cmp.Compare(b.score, a.score) })
}
