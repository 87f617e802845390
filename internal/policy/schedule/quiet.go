package schedule

import "slices"

// lowerQuiet frees RAM once no sleeping actor can: it has quiet actors saved and lowered, until so many bytes will be free.
// They are never closed, since that would break their connections. Those that have been quiet for longest go first.
func (t *Table[K]) lowerQuiet(c *tally[K], bytes int64) {
	lowerings := 0
	for _, e := range c.quiet {
		if e.Moving.Lowers() {
			lowerings++
			bytes -= e.Bytes + loweringBytes - e.Footprint[e.Moving.Target()]
		} else if e.turn.StepAside {
			lowerings++
			bytes -= e.Bytes - e.floor()
		}
	}
	slices.SortStableFunc(c.quiet, func(a, b *entry[K]) int { return a.QuietSince.Compare(b.QuietSince) })
	for _, e := range c.quiet {
		if bytes <= 0 || lowerings >= t.maxLowerings() {
			return
		}
		switch {
		case e.Moving != NoMove || e.Rung != Frozen || e.turn.StepAside || e.turn.GiveWay:
			continue
		case e.freesEnough(Parked) && c.disk+e.toPark() <= t.disk:
			e.step = Parked
		case e.freesEnough(Compressed):
			e.step = Compressed
		default:
			continue
		}
		c.lower(e)
		lowerings++
		bytes -= e.Bytes - e.Footprint[e.step]
	}
}
