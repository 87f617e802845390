package schedule

import "slices"

// askToGiveWay has actors that work in the background go to sleep, until excess bytes of RAM will be free.
// It also bounds their number, since each has as many threads as any other guest. Those that only poll go first,
// and then those that have waited longest. It returns what is left of excess.
func (t *Table[K]) askToGiveWay(c *tally[K], excess int64) int64 {
	tooMany := len(c.background) - t.mostLowered
	if excess <= 0 && tooMany <= 0 {
		return excess
	}
	slices.SortStableFunc(c.background, func(a, b *entry[K]) int {
		switch {
		case a.InLull == b.InLull:
			return a.granted.Compare(b.granted)
		case a.InLull:
			return -1
		}
		return 1
	})
	for _, e := range c.background {
		if excess <= 0 && tooMany <= 0 {
			break
		}
		e.turn.GiveWay = true
		excess -= e.Bytes
		tooMany--
	}
	return excess
}

// countAwake adds the RAM of an awake actor that is not idle to the tally. busyForLong says whether it was woken long ago.
func (c *tally[K]) countAwake(e *entry[K], busyForLong bool) {
	if e.MayGiveWay {
		c.background = append(c.background, e)
		c.spare += e.Bytes
	} else if busyForLong {
		c.longBusy += e.Bytes
		c.countLasting(e)
	}
}
