package nodelog

// A log has this many keepers and anchors, if they can be had.
const (
	wantedKeepers = 4
	wantedAnchors = 3
)

// A tally counts copies of each kind.
type tally struct{ keepers, anchors int }

func (t *tally) add(at site) {
	if at.anchor {
		t.anchors++
	} else {
		t.keepers++
	}
}

func (t tally) reaches(least tally) bool {
	return t.keepers >= least.keepers && t.anchors >= least.anchors
}

func (l Log) size() tally { return tally{keepers: len(l.Keepers), anchors: len(l.Anchors)} }

// quorum is how many copies an append or a check needs: as many as a pack has in the store, and a record in the registry.
func (l Log) quorum() tally {
	return tally{keepers: min(3, len(l.Keepers)), anchors: min(2, len(l.Anchors))}
}

// overlap is the fewest copies of each kind that have one in common with every quorum.
func (l Log) overlap() tally {
	quorum := l.quorum()
	return tally{keepers: len(l.Keepers) - quorum.keepers + 1, anchors: len(l.Anchors) - quorum.anchors + 1}
}

// smallest is the size of the smallest log that a cluster may have.
func (c Cluster) smallest() tally {
	least := tally{keepers: 3, anchors: 2}
	if c.Lone {
		least.keepers = 1
	}
	if len(c.Anchors) == 1 {
		least.anchors = 1
	}
	return least
}
