package node

// A guest's fsync returns at once, because only a checkpoint makes anything durable. What the guest goes on to tell its client
// waits instead: an answer whose guest has synced is durable, as if the client had asked for that. journal/fsync.md has the reasons.

// hasUnsavedSync reports whether the guest has synced files since the cut of the latest checkpoint that a client may hear of.
func (x *exchange) hasUnsavedSync() bool {
	inc := x.inc
	if inc.spec.IgnoreSync {
		return false
	}
	now := x.instance.Tally()
	mark := inc.node.cfg.Registry.CatalogMark()
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	saved := inc.tallies.head
	if inc.committed.CommitRevision > mark {
		saved = inc.tallies.previous
	}
	return now.Unknown || now.Syncs != saved.Syncs
}

// endsDurably reports whether the end of an answer that the guest has finished must wait for a checkpoint.
func (x *exchange) endsDurably() bool { return x.durable || x.hasUnsavedSync() }
