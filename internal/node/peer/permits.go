package peer

import "github.com/torpor-dev/torpor/internal/actor"

// PermitsQuestion claims workers for the tenants that have quotas. The answer has the permits of each, by its name.
var PermitsQuestion = Question[Claims, map[string]int]{"permits"}

// Claims are all those of one node.
type Claims struct {
	Node   string
	Claims []actor.WorkerClaim
}
