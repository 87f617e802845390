package placement

import "time"

const (
	// All routers together may always make this many tries a second, and each a burst of them.
	triesPerSecond, burst = 2000, 30
	// A delivery pays for its own try, and two more.
	earned = 3
	// settle is how long a request stays where it is when there is no try to spare.
	settle = 10 * time.Second
)

// Budget bounds how often a router asks a node for a worker without being ready to wait for it.
//
// Each such try costs a read of the registry. When every node is full, each waiting request
// would go round them several times a second, and the registry would have no time left
// for those that do get a worker. The zero value is full. It is not safe for concurrent use.
type Budget struct {
	owed float64
	at   time.Time
}

// Take pays for a try, or reports that it cannot. The cluster has so many nodes.
func (b *Budget) Take(now time.Time, nodes int) bool {
	rate := triesPerSecond / float64(max(nodes, 1))
	b.owed = max(0, b.owed-rate*now.Sub(b.at).Seconds())
	b.at = now
	if b.owed+1 > burst+rate {
		return false
	}
	b.owed++
	return true
}

// Delivered notes that a request has reached its actor.
func (b *Budget) Delivered() { b.owed = max(0, b.owed-earned) }
