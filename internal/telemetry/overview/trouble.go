package overview

import (
	"cmp"
	"context"
	"fmt"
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
	outage   string
	nextAt   time.Time
	running  bool
}

func (g *gatherer) examine() {
	ctx, cancel := context.WithTimeout(context.Background(), examineTimeout)
	defer cancel()
	members, servers := g.cfg.Examine(ctx)
	nextAt := time.Now().Add(max(minExamineInterval, time.Duration(len(members))*examinePerMember))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.examined = examination{outage: cmp.Or(outageOf(members), outageOfZones(members, servers)), nextAt: nextAt}
	g.examined.problems = slices.DeleteFunc(members, func(m actor.Member) bool { return m.Problem == "" })
}

// outageOf returns nothing unless the members' problems together stop the cluster.
func outageOf(members []actor.Member) string {
	all, sound := map[string]int{}, map[string]int{}
	needed := actor.Copies
	for _, m := range members {
		all[m.Role]++
		if m.Problem == "" {
			sound[m.Role]++
		}
		if m.IsWholeStore() {
			needed = 1
		}
	}
	const noSaves = "Nothing can be saved, and no request that needs the store can be served."
	switch {
	case all["registry"] > 0 && sound["registry"] == 0: // A member is sound only if a majority answers it.
		return "Most of the registry's members do not answer. Nothing can be served until they are back."
	case all["store"] == 0 || sound["store"] >= needed:
		return ""
	case !slices.ContainsFunc(members, func(m actor.Member) bool { return m.Role == "store" && m.Problem != "" && m.State != "full" }):
		return "The store is full. Nothing can be saved, so requests are held."
	case needed == 1:
		return "The store cannot be used. " + noSaves
	}
	return fmt.Sprintf("%d of %d store servers can be used, and %d are needed. %s", sound["store"], all["store"], needed, noSaves)
}

// outageOfZones returns nothing unless only one of several zones can take copies. The store then refuses every pack.
func outageOfZones(members []actor.Member, servers []actor.StoreServer) string {
	sound := map[string]bool{}
	for _, m := range members {
		if m.Role == "store" && m.Problem == "" {
			sound[m.Name] = true
		}
	}
	zones, usable := map[string]bool{}, map[string]bool{}
	for _, s := range servers {
		if !s.Retiring {
			zones[s.Zone] = true
		}
		if sound[s.Name] {
			usable[s.Zone] = true
		}
	}
	if len(zones) < 2 || len(usable) != 1 || usable[""] { // A machine with no zone is a zone by itself.
		return ""
	}
	return "The store servers that can be used are all in one zone, and two zones are needed. Nothing can be saved."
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
