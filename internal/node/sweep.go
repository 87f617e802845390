package node

import "time"

// ReserveForSweep reports whether the node has RAM to spare for loading all of a guest's memory. The caller calls release
// once that has ended.
func (n *Node) ReserveForSweep(bytes int64) (release func(), ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.sweepBytes.Load()+bytes > roomForSweeps(n.table.Memory(), n.table.Held(), n.nearMachinesLimit.Load()) {
		return nil, false
	}
	n.sweepBytes.Add(bytes)
	// The bytes count until the guest has been measured with them.
	return func() { time.AfterFunc(measureEvery, func() { n.sweepBytes.Add(-bytes) }) }, true
}

// RoomToLoadWhole returns the RAM that a small actor's wake may take beyond what it needs. It takes no lock.
func (n *Node) RoomToLoadWhole() int64 { return n.roomToLoadWhole.Load() }

// A Guesser is an Instance that loads a small actor whole if the node has room.
type Guesser interface {
	// Guessed returns the part of Resident that was loaded so, and that a wake could do without.
	Guessed() int64
}

// guessed returns that part for the actor's instance, unless it has since been filled or lowered. It is called without the lock.
func (a *localActor) guessed() int64 {
	if guesser, ok := a.instance.(Guesser); ok && a.memory.partial && a.memory.awake == 0 {
		return guesser.Guessed()
	}
	return 0
}

// RequestNoter is an Instance whose reading ahead depends on where requests begin.
type RequestNoter interface {
	// NoteRequest comes just before the guest is given a request. It does not wait.
	NoteRequest()
}

// roomForSweeps returns the RAM that the sweeps in progress may take, when the guests hold so much of their memory.
//
// A full node keeps its RAM filled with sleeping guests, and makes room as the others grow. So sweeps may take a sixteenth of
// it, less whatever the guests already hold beyond it, unless the machine itself is short. That share is a judgement.
func roomForSweeps(memory, held int64, nearMachinesLimit bool) int64 {
	free := memory - held
	if nearMachinesLimit {
		return free / 2
	}
	return max(free, memory/16+min(free, 0))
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
