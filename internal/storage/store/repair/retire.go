package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Remaining returns how many packs stand in the way of removing a retiring server.
// If the server is up, those are the packs on it. If it is down, they are the packs that have
// fewer than three copies on the others. It is an error if that cannot be known.
func Remaining(ctx context.Context, st *replica.Store, name string) (packs int, err error) {
	servers := st.Servers()
	i := slices.IndexFunc(servers, func(s *replica.Server) bool { return s.Name == name })
	if i < 0 {
		return 0, fmt.Errorf("there is no store server named %s", name)
	}
	// Remaining is called repeatedly, so the other servers are asked only if this one cannot say.
	state := survey(ctx, servers[i:i+1]).states[name]
	if state.up() && !slices.ContainsFunc(state.Volumes, func(v seaweed.Volume) bool { return !v.Open() }) {
		for _, v := range state.Volumes {
			packs += v.Puts - v.Deletes
		}
		return packs, nil
	}
	view := survey(ctx, servers)
	for other, state := range view.states {
		if other != name && !state.up() {
			return 0, fmt.Errorf("both %s and %s are down", name, other)
		}
	}
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		holders, complete := view.list(ctx, volume)
		if !complete {
			return 0, fmt.Errorf("cannot list volume %d on every server", volume)
		}
		var short []seaweed.Key
		for key, servers := range holders {
			if needs(servers, name) {
				short = append(short, key)
			}
		}
		if len(short) > 0 {
			// Some of these packs may just have been in the middle of a put or a deletion, so look again.
			holders, _ = view.list(ctx, volume)
			packs += len(slices.DeleteFunc(short, func(key seaweed.Key) bool { return !needs(holders[key], name) }))
		}
	}
	return packs, nil
}

// needs reports whether a pack exists, and has too few copies without the named server.
func needs(holders replica.Servers, name string) bool {
	others := len(holders)
	if slices.ContainsFunc(holders, func(s *replica.Server) bool { return s.Name == name }) {
		others--
	}
	return len(holders) > 0 && others < replica.Copies
}
