package upkeep

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Stop is the question whether every process of one machine, or of one zone, may stop now.
type Stop struct {
	Machine, Zone string // One of these is set.
	Members       []actor.Member
	Nodes         []actor.Node
	Servers       []actor.StoreServer
	Census        *repair.Census // Census is needed only if there are servers.
}

// Obstacles returns the reasons why not. Trouble elsewhere is no reason, unless the stop would make it worse.
func (s Stop) Obstacles(ctx context.Context) ([]string, error) {
	stopping := map[string]bool{}
	for _, server := range s.Servers {
		if s.Zone != "" && server.Zone == s.Zone || s.Machine != "" && server.Machine == s.Machine {
			stopping[server.Machine] = true
		}
	}
	hasNode := slices.ContainsFunc(s.Nodes, func(n actor.Node) bool { return n.Machine == s.Machine })
	if s.Machine != "" && (hasNode || s.member("registry", s.Machine).Name != "") {
		stopping[s.Machine] = true
	}
	if len(stopping) == 0 {
		return nil, actor.Errorf(actor.NotFound, "no process of the cluster has the machine or zone %.80q", s.Machine+s.Zone)
	}
	return slices.Concat(s.ofRegistry(stopping), s.ofStore(ctx, stopping), s.ofNodes(stopping)), nil
}

func (s Stop) member(role, name string) actor.Member {
	if i := slices.IndexFunc(s.Members, func(m actor.Member) bool { return m.Role == role && m.Name == name }); i >= 0 {
		return s.Members[i]
	}
	return actor.Member{}
}

// ofRegistry objects if the registry could lose its majority. Of the members that may or may not be stopping, it counts one.
func (s Stop) ofRegistry(stopping map[string]bool) []string {
	var all, serving, lost, perhaps int
	for _, m := range s.Members {
		if m.Role != "registry" {
			continue
		}
		all++
		if m.Problem != "" {
			continue
		}
		serving++
		machines := s.machinesOf(m)
		hasServer := slices.ContainsFunc(s.Servers, func(server actor.StoreServer) bool { return slices.Contains(machines, server.Machine) })
		switch {
		case len(machines) == 0 && stopping[m.Name], len(machines) == 1 && stopping[machines[0]]:
			lost++
		case slices.ContainsFunc(machines, func(machine string) bool { return stopping[machine] }):
			perhaps = 1
		case s.Zone != "" && !hasServer:
			perhaps = 1 // Only a store server says which zone its machine is in.
		}
	}
	if left := serving - lost - perhaps; left < serving && left <= all/2 {
		return []string{fmt.Sprintf("the registry needs %d of its %d members, and only %d are sure to be left", all/2+1, all, left)}
	}
	return nil
}

// machinesOf returns the machines that a registry member may be on. A member is not told its machine, so this goes by its address.
func (s Stop) machinesOf(m actor.Member) []string {
	host, _, _ := net.SplitHostPort(m.Addr)
	ip, _ := seaweed.Resolve(host)
	var listening, having []string
	note := func(machine, addr, addresses string) {
		if at, _, _ := net.SplitHostPort(addr); at == host || at == ip.String() {
			listening = append(listening, machine)
		} else if slices.Contains(strings.Fields(addresses), ip.String()) {
			having = append(having, machine)
		}
	}
	for _, n := range s.Nodes {
		note(n.Machine, n.Addr, n.Addresses)
	}
	for _, server := range s.Servers {
		note(server.Machine, server.Addr, server.Addresses)
	}
	if len(listening) == 0 {
		listening = having
	}
	slices.Sort(listening)
	return slices.Compact(listening)
}

func (s Stop) ofStore(ctx context.Context, stopping map[string]bool) (obstacles []string) {
	var names, full []string
	for _, server := range s.Servers {
		if stopping[server.Machine] {
			names = append(names, server.Name)
		}
	}
	for _, m := range s.Members {
		if m.Role == "store" && m.State == "full" {
			full = append(full, m.Name)
		}
	}
	if len(names) > 0 {
		if err := s.Census.MayStop(ctx, names, full); err != nil {
			obstacles = append(obstacles, err.Error())
		}
	}
	return obstacles
}

// ofNodes objects if a node that is stopping could not hand its actors over.
func (s Stop) ofNodes(stopping map[string]bool) (obstacles []string) {
	leaving := map[string]bool{}
	for _, n := range s.Nodes {
		if stopping[n.Machine] {
			leaving[n.Node] = true
		}
	}
	takers := 0
	for _, m := range s.Members {
		switch {
		case m.IsWholeStore() && m.Problem != "" && len(leaving) > 0:
			obstacles = append(obstacles, fmt.Sprintf("no node can save its actors in the store's %s: %s", m.Name, m.Problem))
		case m.Role != "node":
		case !leaving[m.Name] && m.State == "serving":
			takers++
		case leaving[m.Name] && m.Problem != "":
			obstacles = append(obstacles, fmt.Sprintf("node %s may have work that it cannot save: %s", m.Name, m.Problem))
		}
	}
	if len(leaving) > 0 && takers == 0 {
		obstacles = append(obstacles, "no other node takes actors")
	}
	return obstacles
}
