package overview

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// The registry's members and the store's servers are examined every minExamineInterval, or examinePerMember for each if that is longer.
	minExamineInterval = 2 * time.Second
	examinePerMember   = 10 * time.Millisecond
	examineTimeout     = 5 * time.Second
)

// examination is what Config.Examine last found.
type examination struct {
	problems []actor.Member
	nextAt   time.Time
	running  bool
}

func (g *gatherer) examine() {
	ctx, cancel := context.WithTimeout(context.Background(), examineTimeout)
	defer cancel()
	members := g.cfg.Examine(ctx)
	nextAt := time.Now().Add(max(minExamineInterval, time.Duration(len(members))*examinePerMember))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.examined = examination{problems: slices.DeleteFunc(members, func(m actor.Member) bool { return m.Problem == "" }), nextAt: nextAt}
}

// withMissingLocked returns the problems that were last found, and adds the nodes that they name to an overview's.
func (g *gatherer) withMissingLocked(nodes []actor.NodeOverview) ([]actor.NodeOverview, []actor.Member) {
	for _, m := range g.examined.problems {
		if m.Role == "node" && g.nodes[m.Name] == nil {
			nodes = append(nodes, actor.NodeOverview{Name: m.Name, State: "gone"})
		}
	}
	return nodes, slices.Clone(g.examined.problems)
}
