package server

import (
	"fmt"
	"maps"
	"slices"
)

// Members that have all been emptied found a new log, with their counters at zero.
// A disk from before then has higher counters than any of them, for itself and for the others, so counters cannot expose it.
//
// So each founding has a random id, which the founders agree on before they start, and keep in marks.db. A member of another
// founding is no witness, and is told nothing. A member whose founding is not that of a majority has an old disk.

// foundingKey is a key of countersBucket. Its value is zero until the member has founded a log, or joined one.
const foundingKey = "\x00founding"

// clusterToken is what etcd makes the ids of the cluster and of its founders from. Raft refuses the messages of another
// cluster, so a leader that was frozen through a founding cannot speak in the moment before it learns that it is outvoted.
func clusterToken(founding uint64) string {
	if founding == 0 {
		return "torpor"
	}
	return fmt.Sprint("torpor-", founding)
}

// foreign reports whether two members are known to be of different foundings.
func foreign(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// commonFounding returns the founding that most of the other members have, and how many have it. It is zero if none has one.
func (t replies) commonFounding() (id uint64, members int) {
	for _, other := range slices.Sorted(maps.Keys(t.foundings)) {
		if other != 0 && t.foundings[other] > members {
			id = other
			members = t.foundings[other]
		}
	}
	return id, members
}

// replied counts the members that replied, whatever their foundings.
func (t replies) replied() (members int) {
	for _, n := range t.foundings {
		members += n
	}
	return members
}

// outvoted reports whether a majority is of another founding than this member.
func (g *group) outvoted(t replies) bool {
	id, members := t.commonFounding()
	return members > len(g.cfg.Peers)/2 && foreign(id, t.ownFounding)
}

// found gives a founder the id of its founding. That is the id of any founder that has started, or else comes from all their seeds.
//
// Preconditions: every other member has replied.
func (g *group) found(t replies) (uint64, error) {
	if t.ownFounding != 0 {
		return t.ownFounding, nil
	}
	id, _ := t.commonFounding()
	if id == 0 {
		id = max(t.seeds^g.seed, 1)
	}
	return g.state.raise(foundingKey, id)
}

// adoptFounding makes a member that has been readmitted one of the others' founding.
//
// Preconditions: etcd's data has been deleted, and those that replied are a majority without this member.
func (g *group) adoptFounding(t replies) error {
	id, _ := t.commonFounding()
	if g.outvoted(t) {
		if err := g.forgetOthers(); err != nil {
			return err
		}
	} else if t.ownFounding != 0 {
		return nil
	}
	_, err := g.state.change(foundingKey, func(uint64) uint64 { return id })
	return err
}

// forgetOthers drops the other members' counters and absences, which were those of their earlier disks.
func (g *group) forgetOthers() error {
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	for id := range g.absences.byID {
		if err := g.state.remove(absencesBucket, id); err != nil {
			return err
		}
		delete(g.absences.byID, id)
	}
	return g.forgetCounters()
}

func (g *group) forgetCounters() error {
	for name := range g.cfg.Peers {
		if name == g.cfg.Name {
			continue
		}
		if err := g.state.remove(countersBucket, name); err != nil {
			return err
		}
	}
	return nil
}
