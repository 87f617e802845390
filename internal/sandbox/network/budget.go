package network

import "sync"

const (
	// minFlowMemory lets a guest that is alone on its node have all of its maxFlows.
	minFlowMemory = 192 << 20
	// assuredFlows is how many flows of each kind a guest may have whatever the others hold. With small buffers so many
	// connections cost about a tenth of what the smallest sandbox does.
	assuredFlows = 8
	// flowOverhead is for a flow's goroutines, the two blocks that it copies with, and the stack's records.
	flowOverhead = 2*blockSize + 48<<10
	// relayCost is for the TLS and the heads of a connection to which headers are added. It is an estimate.
	relayCost = 1 << 20
)

// heap returns the most that a flow with these buffers holds of the node's heap, but for what it borrows.
func (b *buffers) heap() int64 { return 2*b.stack + 2*int64(b.chunk) + flowOverhead }

// flowBudget bounds what the flows of all a node's guests may hold. A guest may hold only as much as is left for the others.
type flowBudget struct {
	mu         sync.Mutex
	size, used int64
}

var flowMemory = flowBudget{size: minFlowMemory}

// SetFlowMemory bounds the heap that the outbound connections of all this process's guests may hold.
func SetFlowMemory(size int64) {
	flowMemory.mu.Lock()
	defer flowMemory.mu.Unlock()
	flowMemory.size = max(size, minFlowMemory)
}

// isRoomy reports whether a new flow may have large buffers.
func (b *flowBudget) isRoomy() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used < b.size/2
}

// take reserves n bytes for a guest that has held bytes already, and reports whether it did. It does if they are assured.
func (b *flowBudget) take(n, held int64, assured bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !assured && held+n > b.size-b.used-n {
		return false
	}
	b.used += n
	return true
}

func (b *flowBudget) give(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= n
}
