package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Remaining returns how many packs stand in the way of removing a retiring server. If the server is up, those are its
// packs that lack three sound copies on the servers that are staying. If it is down or filling, they are all the packs that have
// fewer than three copies on those. It is an error if that cannot be known.
//
// A pack that only a server which is down has cannot be seen. So the caller must also check that all that
// the registry names can be found without the server.
func Remaining(ctx context.Context, st *replica.Store, name string) (packs int, err error) {
	leaving, own, err := surveyOne(ctx, st, name)
	if err != nil {
		return 0, err
	}
	if leaving.Filling != "" { // What it holds says nothing of the copies that it has lost.
		own.states[name] = state{downSince: time.Now()}
	}
	held, known := own.states[name].packs()
	if known && held == 0 {
		return 0, nil
	}
	staying := survey(ctx, slices.DeleteFunc(slices.Clone(st.Servers()), func(s *replica.Server) bool { return s.Retiring || s == leaving }))
	seenAny := false
	lists := true // Once a listing has failed no more are tried, because each might take a minute.
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		v := own.states[name].volume(volume)
		if v.Open() && v.Puts == v.Deletes {
			seenAny = seenAny || staying.holdsAny(volume)
			continue
		}
		var keys map[seaweed.Key]replica.Servers
		if v.Open() && lists {
			keys, lists = own.list(ctx, volume)
			known = known && lists
		}
		holders, complete := staying.list(ctx, volume)
		if !complete {
			return 0, fmt.Errorf("cannot list volume %d on every server", volume)
		}
		seenAny = seenAny || len(holders) > 0
		if !v.Open() || !lists {
			packs += staying.shortOfCopies(ctx, volume, holders)
			continue
		}
		for key := range keys {
			if hasSoundCopies(ctx, volume, key, holders[key]) {
				continue
			}
			if known {
				return held, nil // Remaining is called repeatedly, and need not look at the rest until this pack has moved.
			}
			packs++
		}
	}
	if !known && !seenAny {
		return packs, errors.New("the other servers hold nothing, so it may have the only copy of anything")
	}
	return packs, nil
}

// surveyOne returns the named server, and a view of it alone. One whose address has gone to another server counts as down.
func surveyOne(ctx context.Context, st *replica.Store, name string) (*replica.Server, *view, error) {
	if st.Ignores(name) {
		return new(replica.Server), &view{states: map[string]state{name: {downSince: time.Now()}}}, nil
	}
	servers := st.Servers()
	i := slices.IndexFunc(servers, func(s *replica.Server) bool { return s.Name == name })
	if i < 0 {
		return nil, nil, fmt.Errorf("there is no store server named %s", name)
	}
	return servers[i], survey(ctx, servers[i:i+1]), nil
}

// packs returns how many packs the server holds. That is known only if all of its volumes are open.
func (s state) packs() (packs int, known bool) {
	known = s.up()
	for _, v := range s.Volumes {
		packs += v.Puts - v.Deletes
		known = known && v.Open()
	}
	return packs, known
}

// shortOfCopies counts the packs of a volume that have fewer than three copies. holders is the result of v.list.
func (v *view) shortOfCopies(ctx context.Context, volume int, holders map[seaweed.Key]replica.Servers) int {
	var short []seaweed.Key
	for key, servers := range holders {
		if len(servers) < replica.Copies {
			short = append(short, key)
		}
	}
	if len(short) == 0 {
		return 0
	}
	// Some of these packs may just have been in the middle of a put or a deletion, so look again.
	holders, complete := v.list(ctx, volume)
	return len(slices.DeleteFunc(short, func(key seaweed.Key) bool {
		return len(holders[key]) >= replica.Copies || complete && len(holders[key]) == 0
	}))
}

// hasSoundCopies reports whether three of the holders find their copies sound.
func hasSoundCopies(ctx context.Context, volume int, key seaweed.Key, holders replica.Servers) bool {
	sound := 0
	for i := 0; sound < replica.Copies && sound+len(holders)-i >= replica.Copies; i++ {
		if _, err := identify(ctx, holders[i], volume, key); err == nil {
			sound++
		}
	}
	return sound == replica.Copies
}
