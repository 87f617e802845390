package placement

import "time"

// These values are judgements.
const (
	// triesPerSecond is how many tries all the routers together may always make.
	triesPerSecond = 2000
	// burst is how many tries each router may make at once, beyond its share of one second.
	burst = 30
	// triesPerDelivery is what a delivery gives back to the budget: its own try, and two more.
	triesPerDelivery = 3
	// overBudgetWait is how long a request waits at one node when there is no try to spare.
	overBudgetWait = 10 * time.Second
)

// Budget bounds how often a router asks a node for a worker without being ready to wait for it.
//
// Each such try costs a read of the registry. When every node is full, each waiting request
// would go round them several times a second, and the registry would have no time left
// for those that do get a worker. The zero value is full. It is not safe for concurrent use.
type Budget struct {
	// spent is the number of tries that had not been made up for at the time at.
	spent float64
	at    time.Time
}

// Take pays for a try, or reports that it cannot. nodes is the size of the cluster.
func (b *Budget) Take(now time.Time, nodes int) bool {
	rate := triesPerSecond / float64(max(nodes, 1))
	b.spent = max(0, b.spent-rate*now.Sub(b.at).Seconds())
	b.at = now
	if b.spent+1 > burst+rate {
		return false
	}
	b.spent++
	return true
}

// Delivered notes that a request has reached its actor.
func (b *Budget) Delivered() { b.spent = max(0, b.spent-triesPerDelivery) }
