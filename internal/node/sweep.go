package node

import "time"

// ReserveForSweep reports whether the node has RAM to spare for loading all of a guest's memory. The caller calls release
// once that has ended.
//
// A full node keeps its RAM filled with sleeping guests, and makes room as the others grow. So the sweeps in progress
// may always take a sixteenth of it, unless the machine itself is short. That share is a judgement.
func (n *Node) ReserveForSweep(bytes int64) (release func(), ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	free := n.table.Memory() - n.table.Held()
	room := max(free, n.table.Memory()/16)
	if n.nearMachinesLimit.Load() {
		room = free / 2
	}
	if n.sweepBytes.Load()+bytes > room {
		return nil, false
	}
	n.sweepBytes.Add(bytes)
	// The bytes count until the guest has been measured with them.
	return func() { time.AfterFunc(measureEvery, func() { n.sweepBytes.Add(-bytes) }) }, true
}

// RequestNoter is an Instance whose reading ahead depends on where requests begin.
type RequestNoter interface {
	// NoteRequest comes just before the guest is given a request. It does not wait.
	NoteRequest()
}

// PageKeeper is an Instance whose Close can leave the slow freeing of the guest's pages for later.
type PageKeeper interface {
	// KeepPages comes before Close, and free after it.
	KeepPages() (free func())
}

// closeForClient closes an instance while a client waits, and frees its pages in the background.
func (n *Node) closeForClient(instance Instance) {
	keeper, ok := instance.(PageKeeper)
	if !ok {
		instance.Close()
		return
	}
	bytes := instance.Resident()
	free := keeper.KeepPages()
	instance.Close()
	n.freeLater(bytes, free)
}
