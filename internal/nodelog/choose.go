package nodelog

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// choose returns the best places for a log of this node, among those that are usable. They may be too few.
func (c *Client) choose(cluster Cluster, usable func(site) bool) Log {
	anchors := c.rank(cluster.Anchors, true, usable)
	log := Log{Node: c.cfg.Node}
	keepers := c.spread(cluster.Keepers, c.rank(cluster.Keepers, false, usable))
	for _, at := range sites(keepers, anchors[:min(wantedAnchors, len(anchors))]) {
		if at.anchor {
			log.Anchors = append(log.Anchors, at.Place)
		} else {
			log.Keepers = append(log.Keepers, at.Place)
		}
	}
	return log
}

// rank returns the usable places in an order that is this node's own, so that the cluster's logs are spread evenly.
func (c *Client) rank(places []Place, anchor bool, usable func(site) bool) []Place {
	ranked := slices.DeleteFunc(slices.Clone(places), func(p Place) bool {
		return p.Retiring || !usable(site{Place: Place{Name: p.Name, Addr: p.Addr}, anchor: anchor})
	})
	score := func(p Place) uint64 { return xxhash.Sum64String(c.cfg.Node + "\x00" + p.Name) }
	slices.SortFunc(ranked, func(a, b Place) int { return cmp.Compare(score(a), score(b)) })
	return ranked
}

// spread picks keepers from ranked, which is a part of all.
//
// A domain is a zone, or a machine if it has no zone or the cluster has only one. The node's own is that of the store server on its
// machine. At most one keeper is there, since the others must be enough for a seal when it is lost. No two share a machine, and they
// are in as many domains as can be had. A cluster of one machine has nothing to spread over.
func (c *Client) spread(all, ranked []Place) []Place {
	domain := func(p Place) string { return cmp.Or(p.Zone, p.Machine) }
	if !differ(all, domain) {
		domain = func(p Place) string { return p.Machine }
	}
	if !differ(all, domain) {
		return ranked[:min(wantedKeepers, len(ranked))]
	}
	own := c.cfg.Machine
	if i := slices.IndexFunc(all, func(p Place) bool { return p.Machine == own }); i >= 0 {
		own = domain(all[i])
	}
	// A keeper adds 2 to its domain's cost. So the node's own comes after the other empty ones, and before any second keeper.
	cost := map[string]int{own: 1}
	var chosen []Place
	for len(chosen) < wantedKeepers && len(ranked) > 0 {
		best := slices.MinFunc(ranked, func(a, b Place) int { return cmp.Compare(cost[domain(a)], cost[domain(b)]) })
		chosen = append(chosen, best)
		cost[domain(best)] += 2
		ranked = slices.DeleteFunc(ranked, func(p Place) bool {
			return p.Machine == best.Machine || domain(best) == own && domain(p) == own
		})
	}
	return chosen
}

func differ(places []Place, by func(Place) string) bool {
	return slices.ContainsFunc(places, func(p Place) bool { return by(p) != by(places[0]) })
}
