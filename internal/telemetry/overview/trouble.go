package overview

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// A node that has lost its lease without draining stays in view for deadFor, or until it is back.
	deadFor = 24 * time.Hour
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

// A death is the loss of a lease by a node that was not draining.
type death struct {
	workers int
	at      time.Time
}

// NoteNodes is told of each change to the nodes that have a lease. So every node knows of one that died while nobody looked.
// It keeps the slice.
func (b *Board) NoteNodes(nodes []actor.Node) {
	g := &b.gatherer
	live := make(map[string]bool, len(nodes))
	for _, n := range nodes {
		live[n.Node] = true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, n := range g.live {
		if !live[n.Node] && !n.Draining {
			g.dead[n.Node] = death{n.Workers, time.Now()}
		}
	}
	g.live = nodes
	maps.DeleteFunc(g.dead, func(name string, d death) bool { return live[name] || time.Since(d.at) > deadFor })
}

// withDeadLocked adds the nodes that have died to an overview.
func (g *gatherer) withDeadLocked(nodes []actor.NodeOverview) (_ []actor.NodeOverview, problems []actor.Member) {
	for _, name := range slices.Sorted(maps.Keys(g.dead)) {
		d := g.dead[name]
		if time.Since(d.at) > deadFor {
			continue
		}
		if g.nodes[name] == nil {
			nodes = append(nodes, actor.NodeOverview{Name: name, Workers: d.workers, State: "gone"})
		}
		why := "it lost its lease at " + d.at.UTC().Format(time.DateTime) + " UTC"
		problems = append(problems, actor.Member{Role: "node", Name: name, State: "down", Problem: why})
	}
	return nodes, problems
}
