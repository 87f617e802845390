package peer

import "github.com/torpor-dev/torpor/internal/actor"

// ReachQuestion asks a node to try what the asker cannot reach. The answer is true if that worked, and the node takes new actors.
var ReachQuestion = Question[Reach, bool]{"reach"}

// Reach names what to try. With nothing set, an answer shows only that the two nodes reach each other.
type Reach struct {
	Registry, Store bool
}

// RelayQuestion asks a node to pass a Drop on to a holder that the asker cannot reach. The answer is true if that holder took it.
var RelayQuestion = Question[Relay, bool]{"relay"}

// Relay names an actor and its holder.
type Relay struct {
	Holder actor.Holder
	UID    actor.UID
}
