package schedule

import (
	"cmp"
	"slices"
	"time"
)

// This file decides which sleeping guests move down the ladder to free RAM, and which move up ahead of a request.
//
// Every step down has a price: what it adds to the actor's next wake, times how often such a wake
// comes, for each byte that the step frees. The cheapest steps are taken first. Lowering loses little but takes time,
// so it starts well before RAM is short. Closing is quick and loses much, so unless it is the cheaper step it starts only near the bound.
// journal/ladder.md says where the numbers in this file came from.

const (
	// A lowering takes about this much processor time: the sentry's collection, and then compression at 1 GiB a second.
	loweringBase   = 50 * time.Millisecond
	loweringPerMiB = time.Millisecond
	// loweringBytes is a guess at what a lowering holds for its buffers, and for the sentry's collection.
	loweringBytes = 16 << 20
	// ampleHeadroom is enough free RAM for a node of small actors, however much it has. It is a judgement.
	ampleHeadroom = 2 << 30
	// minLoss keeps a step that seems to lose nothing from having no price at all.
	minLoss = 1e-6
	// slowWake is our target for a wake. A guest that is not whole is lowered only if its wake from packs would take longer.
	// Such guests are small and many, as in a storm, and most of those that were lowered were closed before they came back.
	slowWake = 500 * time.Millisecond
	// A whole guest whose wake from packs would add more than costlyWake is closed only above fullMark.
	costlyWake = slowWake / 2
	// A guest loses that protection once its next request is predicted to be longIdle away, which is after
	// about 20 minutes of silence. Nine in ten of a person's gaps are shorter.
	longIdle = 40 * time.Minute
)

// headroom is the RAM that is kept free, so that wakes seldom wait for a guest to be closed. It is an eighth,
// unless less than that holds the largest actor once for each worker.
func (t *Table[K]) headroom() int64 {
	return min(t.memory/8, max(int64(t.workers)*t.largest, ampleHeadroom))
}

// closeMark is the RAM in use above which guests are closed.
func (t *Table[K]) closeMark() int64 { return t.memory - t.headroom() - t.churnHeadroom() }

// fullMark is the most RAM that is planned for anything but a wake. The rest is for guests that outgrow their estimates meanwhile.
func (t *Table[K]) fullMark() int64 { return t.memory - t.headroom()/2 }

// lowerMark is the RAM in use above which guests are lowered. It leaves room for the two largest wakes
// from a lower rung, so that a second one need not wait while room is made again after the first.
func (t *Table[K]) lowerMark(c *tally[K]) int64 {
	return min(t.closeMark(), t.memory-min(2*c.largestRise, t.memory/3))
}

// parkMark is the most that images may hold on the disk after another parking. Near the disk's bound, each parking has
// a colder guest closed. That is worth it only once compression can no longer make room in RAM, with some left for the hottest guests.
func (t *Table[K]) parkMark(c *tally[K]) int64 {
	if c.used-c.compressible <= t.memory/4*3 {
		return t.disk / 4 * 3
	}
	return t.disk
}

// maxLowerings returns how many guests may be lowered at once. Each keeps about one core busy.
func (t *Table[K]) maxLowerings() int { return max(2, t.workers/2) }

// loweringsShouldWait reports whether a guest is waking from its image, and the RAM allows lowerings to wait for that.
// Such a wake is what makes a lowering necessary, and each of the two takes several cores for a moment.
func (t *Table[K]) loweringsShouldWait(c *tally[K], d demand) bool {
	roomToWait := c.used <= t.fullMark() && d.wakes == 0 && d.hints == 0
	return c.loading > 0 && roomToWait
}

// toFill returns the RAM that a fill would take, beyond what the actor holds.
func (e *entry[K]) toFill() int64 { return max(e.Footprint[Frozen]-e.Bytes, 0) }

// toPark returns the bytes of disk that parking would take. A guest keeps its image there after a wake, and adds only its changes.
func (e *entry[K]) toPark() int64 { return max(e.Image-e.Disk, 0) }

// freesEnough reports whether the actor can go to a rung, and would free at least a quarter of its RAM there.
func (e *entry[K]) freesEnough(on Rung) bool {
	return e.Footprint[on] > 0 && e.Footprint[on] <= e.Bytes/4*3
}

// countLadder adds an actor's place on the ladder to the tally.
func (c *tally[K]) countLadder(e *entry[K]) {
	e.move = NoMove
	e.kept = false
	c.disk += e.Disk
	c.largest = max(c.largest, e.Bytes, e.Expect, e.Footprint[Frozen])
	if e.Wants && !e.Idle && e.Imaged {
		c.loading++
	}
	if e.Rung != Frozen || e.Moving.Lowers() {
		c.lowered++
	}
	if e.Footprint[Parked] > 0 {
		c.ifAllParked += e.Footprint[Parked]
		c.largestRise = max(c.largestRise, e.Expect-e.Footprint[Parked])
	}
	mayCompress := e.Rung == Frozen && e.Whole && e.Reason == NoReason && !e.Wants && !e.Pinned && !e.Awake
	if mayCompress && e.freesEnough(Compressed) {
		c.compressible += e.Bytes - e.Footprint[Compressed]
	}
	if e.Moving.Lowers() {
		c.used += loweringBytes
	}
	switch e.Moving {
	case Compress: // The image is made before the memory is given up.
		c.used += e.Image
	case Park:
		c.disk += e.toPark()
	case Fill:
		if e.mayRun() {
			c.used += max(e.toFill()-e.growth(), 0)
		} else {
			c.used += e.toFill()
		}
	}
	if e.Reason != NoReason || e.Moving == Fill {
		c.rising = append(c.rising, e)
	}
}

// demand is the RAM that is wanted and not yet free, by who wants it.
type demand struct{ wakes, hints, fills int64 }

// admitFills starts the fills that there is room for, and adds the RAM that the next ones need to d.
// No fill starts while a wake waits for RAM, and only a hint's starts while a wake waits for a worker or a storm strains the machine.
func (t *Table[K]) admitFills(c *tally[K], d *demand, unserved int, now time.Time) {
	candidates, filling, held := t.keepAwaited(c)
	if len(candidates) == 0 || c.blocked > 0 {
		return
	}
	t.rank(candidates, func(e *entry[K]) float64 { return -t.policy.Next(e.key, now).Seconds() })
	slices.SortStableFunc(candidates, func(a, b *entry[K]) int { return cmp.Compare(b.Reason, a.Reason) })
	for _, e := range candidates {
		most := max(1, t.workers/2, t.workers-c.running+len(c.idle)) // A fill may use the core of a worker that has nothing to do.
		if e.Reason == Hinted {
			most = max(2, t.workers)
		}
		if filling >= most || e.Reason != Hinted && (unserved > 0 || t.strained) {
			return
		}
		if t.delay > slowLink && (e.Rung == Frozen || e.Reason == Costly) { // Its pages would come over the link.
			continue
		}
		if e.Reason >= Expected && !t.withinShare(held, e) {
			continue
		}
		if !t.findRoom(c, d, e) {
			continue
		}
		filling++
		if e.Reason >= Expected {
			e.kept = true
			held += e.Footprint[Frozen]
		}
	}
}

// keepAwaited marks the actors that are being filled, or that are filled and await a request, so that they are not lowered again.
// It returns those that still need a fill, how many fills are in progress, and the RAM that is held for requests that have not come.
func (t *Table[K]) keepAwaited(c *tally[K]) (candidates []*entry[K], filling int, held int64) {
	for _, e := range c.rising {
		if e.Moving == Fill {
			e.kept = true
			filling++
		}
		switch {
		case e.Moving != Fill && !e.Filled:
			if e.Moving == NoMove {
				candidates = append(candidates, e)
			}
		case e.Reason >= Expected && !e.hasWorker() && t.withinShare(held, e):
			e.kept = true
			held += e.Footprint[Frozen]
		}
	}
	return candidates, filling, held
}

// withinShare reports whether e may be kept in RAM for a request that has not come, if others hold so much for theirs.
// Together they get half of the RAM, so that hints cannot push out all the actors that have real requests.
func (t *Table[K]) withinShare(held int64, e *entry[K]) bool {
	if held == 0 {
		return e.Footprint[Frozen] <= t.memory-t.headroom()
	}
	return held+e.Footprint[Frozen] <= t.memory/2
}

// findRoom starts e's fill if that fits, and otherwise asks for room. It returns false if e's reason is too weak for either.
func (t *Table[K]) findRoom(c *tally[K], d *demand, e *entry[K]) bool {
	need := e.toFill()
	after := c.used + d.wakes + d.hints + d.fills + need
	limit := t.closeMark()
	switch e.Reason {
	case Hinted:
		limit = t.fullMark()
	case Doubted:
		limit = t.lowerMark(c)
	}
	switch {
	case after <= limit:
		e.move = Fill
		e.kept = true
		c.used += need
	case e.Reason == Hinted:
		d.hints += need
	case e.Reason != Doubted && after-t.lowerable(c, e) <= t.lowerMark(c):
		d.fills += need
	default:
		return false
	}
	return true
}

// lowerable returns the RAM that lowering the sleeping guests, apart from one, could free.
func (t *Table[K]) lowerable(c *tally[K], except *entry[K]) (bytes int64) {
	for _, e := range c.frozen {
		if e == except || e.kept || e.Pinned {
			continue
		}
		for _, to := range []Rung{Parked, Compressed} {
			if t.mayLower(c, e, to) {
				bytes += e.Bytes - e.Footprint[to]
				break
			}
		}
	}
	return bytes
}

// mayLower reports whether lowering e to a rung is possible, and better than closing it.
func (t *Table[K]) mayLower(c *tally[K], e *entry[K], to Rung) bool {
	switch {
	case to <= e.Rung || !e.freesEnough(to) || c.overdue:
		return false
	case !e.Whole && (e.Cost[Closed] < slowWake || e.Transient):
		return false
	case e.Rung == Frozen && c.lowered >= t.mostLowered:
		return false
	case to == Compressed && c.used+e.Image > t.fullMark():
		return false
	case to == Parked && c.disk+e.toPark() > t.parkMark(c):
		return false
	}
	// The time that a lowering saves at the next wake must make up for its own. If a wake is waiting for it, all of that time counts.
	takes := loweringBase + loweringPerMiB*time.Duration(e.Bytes>>20)
	if c.blocked == 0 {
		takes /= 2
	}
	return e.Cost[Closed]-e.Cost[to] > takes
}

// cheapestStep returns the rung to which e's step down has the lowest price, and the bytes that it frees for what it loses.
// A loss is the square of a wake's cost, because one wait of a second is worse for a user than ten of a tenth.
func (t *Table[K]) cheapestStep(c *tally[K], e *entry[K]) (to Rung, yield float64) {
	loss := func(on Rung) float64 { return e.Cost[on].Seconds() * e.Cost[on].Seconds() }
	yieldOf := func(to Rung, freed int64) float64 { return float64(freed) / max(loss(to)-loss(e.Rung), minLoss) }
	to = Closed
	yield = yieldOf(Closed, e.Bytes)
	for _, rung := range []Rung{Parked, Compressed} {
		if !t.mayLower(c, e, rung) {
			continue
		}
		if y := yieldOf(rung, e.Bytes-e.Footprint[rung]); y > yield {
			to = rung
			yield = y
		}
	}
	return to, yield
}

// costlyToClose reports whether a guest is worth keeping up to fullMark. None is, once the sleeping guests would fill
// half of the RAM even if all were parked. Some must then be closed for each wake, and that is best done ahead of it.
func (t *Table[K]) costlyToClose(c *tally[K], e *entry[K]) bool {
	return e.Whole && e.Cost[Closed] > costlyWake && c.ifAllParked <= t.memory/2
}

// room is the account that makeRoom keeps.
type room[K comparable] struct {
	used      int64 // used is the RAM in use or wanted by wakes, as if every chosen step were complete.
	left      int64 // left is what the guests that are being lowered will still hold.
	further   int64 // further is the part of left that a second lowering could free.
	lowerings int   // lowerings counts those that are running, or about to.

	// candidates are the sleeping guests that may be lowered or closed.
	candidates []*entry[K]
	// These are closed only above fullMark, and in this order.
	costlyToClose, kept []*entry[K]
}

// expect enters a lowering in the account, as if it were complete.
func (r *room[K]) expect(e *entry[K], to Rung) {
	r.used -= max(e.Bytes-e.Footprint[to], 0)
	r.left += e.Footprint[to]
	r.further += e.Footprint[to] - e.Footprint[Parked]
}

// makeRoom lowers and closes sleeping guests. It returns by how much the RAM in use is still above
// closeMark, for idle actors to make up, and how much is held by the sleeping guests that it has spared.
func (t *Table[K]) makeRoom(c *tally[K], d demand, now time.Time) (excess, spared int64) {
	t.boundLowered(c, now)
	r := openAccount(c, d)
	if r.used <= t.lowerMark(c)-d.hints-d.fills {
		return 0, 0
	}
	t.rank(r.candidates, func(e *entry[K]) float64 {
		var yield float64
		e.step, yield = t.cheapestStep(c, e)
		return t.policy.Next(e.key, now).Seconds() * yield
	})
	t.takeSteps(c, d, &r, now)

	// Idle actors will give up their workers, and can then be lowered. That is worth a wait, but not a long one.
	coming := r.further
	if !c.overdue && c.used <= t.fullMark() {
		for _, e := range c.idle {
			coming += e.Bytes
		}
	}
	for _, e := range slices.Concat(r.costlyToClose, r.kept) {
		holds := e.Bytes
		if e.Moving == Fill || e.move == Fill {
			holds += e.toFill()
		}
		if r.used-coming > t.fullMark() {
			c.evict(e)
			r.used -= holds
		} else {
			spared += holds
		}
	}
	return r.used - r.further - t.closeMark(), spared + r.left - r.further
}

// openAccount opens the account with the steps that are already under way.
func openAccount[K comparable](c *tally[K], d demand) room[K] {
	r := room[K]{used: c.used + d.wakes}
	for _, e := range c.frozen {
		switch {
		case e.order == Evict:
			r.used -= e.Bytes
		case e.Pinned: // It cannot leave RAM, and to count on its bytes would spare others that can.
		case e.kept:
			r.kept = append(r.kept, e)
		case e.Moving.Lowers() && !c.overdue:
			r.lowerings++
			r.used -= loweringBytes
			r.expect(e, e.Moving.Target())
			if e.Moving == Compress {
				r.used -= e.Image
			}
		default:
			r.candidates = append(r.candidates, e)
		}
	}
	return r
}

// takeSteps goes through the candidates, cheapest first, until enough RAM will be free.
func (t *Table[K]) takeSteps(c *tally[K], d demand, r *room[K], now time.Time) {
	lastLowering := -1
	for i, e := range r.candidates {
		if e.step != Closed {
			lastLowering = i
		}
	}
	for i, e := range r.candidates {
		if r.used <= t.lowerMark(c)-d.hints-d.fills {
			return
		}
		busy := r.lowerings >= t.maxLowerings() || t.loweringsShouldWait(c, d)
		hurried := busy && !t.costlyToClose(c, e) && c.blocked > 0 && r.used-r.further > t.memory
		switch {
		case e.step != Closed && !hurried && t.mayLower(c, e, e.step):
			r.expect(e, e.step)
			if !busy { // Otherwise its turn comes in a later plan.
				c.lower(e)
			}
			if !busy && !e.Saving {
				r.lowerings++
			}
		case t.costlyToClose(c, e) && t.policy.Next(e.key, now) < longIdle:
			r.costlyToClose = append(r.costlyToClose, e)
		case e.step == Closed && i < lastLowering && r.used > t.lowerMark(c):
			// Closing it loses less than the lowering that it spares.
			c.evict(e)
			r.used -= e.Bytes
		case r.used > t.closeMark()-d.hints:
			c.evict(e)
			r.used -= e.Bytes
		}
	}
}

// boundLowered closes lowered guests while there are nearly too many, or their images nearly fill their part of the disk.
// The last eighth of each is kept free, so that a guest that will be back soon can always take the place of one that will not.
func (t *Table[K]) boundLowered(c *tally[K], now time.Time) {
	// These say by how much the disk and the number of guests are over their marks.
	disk := c.disk - (t.disk - t.disk/8)
	count := c.lowered - (t.mostLowered - t.mostLowered/8)
	if disk <= 0 && count <= 0 {
		return
	}
	lowered := slices.DeleteFunc(slices.Clone(c.frozen), func(e *entry[K]) bool { return e.Rung == Frozen && e.Disk == 0 || e.Pinned })
	t.rank(lowered, func(e *entry[K]) float64 { return t.policy.Next(e.key, now).Seconds() })
	for _, e := range lowered {
		counts := e.Rung != Frozen
		if count > 0 && counts || disk > 0 && e.Disk > 0 {
			c.evict(e)
			disk -= e.Disk
			if counts {
				count--
			}
		}
	}
}

// evict orders a guest to be closed.
func (c *tally[K]) evict(e *entry[K]) {
	e.order = Evict
	e.move = NoMove
	c.awaitSave(e)
}

// lower orders a guest to take its cheapest step down.
func (c *tally[K]) lower(e *entry[K]) {
	if e.Rung == Frozen {
		c.lowered++
	}
	e.move = Compress
	if e.step == Parked {
		e.move = Park
		c.disk += e.toPark()
	}
	c.awaitSave(e)
}

// awaitSave counts a worker as waiting for a save, if a wake lacks only the RAM that e will free once it is saved.
func (c *tally[K]) awaitSave(e *entry[K]) {
	if e.Saving && c.blocked > c.blockedBySaves {
		c.blockedBySaves++
		c.saving++
	}
}
