package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A Departure follows the wait until some retiring servers are no longer needed.
type Departure struct {
	Census *Census
	Names  []string

	short shortfall
}

// Remaining returns how many packs stand in the way of removing the servers. If those are up, these are their packs that lack
// three sound copies on the servers that are staying. If one is down or filling, they are all the packs that have lacked
// three copies there at every call, since Remaining last returned zero. It is an error if that cannot be known.
//
// A pack that only a server which is down has cannot be seen. So the caller must also check that what
// the registry names can be found without the servers.
func (d *Departure) Remaining(ctx context.Context) (packs int, err error) {
	servers := d.Census.Store.Servers()
	held, known, err := d.held(ctx, servers)
	if err != nil || known && held == 0 {
		return 0, err
	}
	q := actor.ShortageQuery{Need: replica.Copies, Without: slices.Clone(d.Names)}
	for _, s := range servers {
		if s.Retiring {
			q.Without = append(q.Without, s.Name)
		}
	}
	if known {
		q.HeldBy = d.Names
		short, err := d.Census.take(ctx, servers, q)
		if err != nil || len(among(among(servers, d.Names), short.Unheard)) == 0 {
			d.short = shortfall{}
			return short.Packs(), err
		}
		q.HeldBy = nil
	}
	short, err := d.Census.take(ctx, servers, q)
	if err != nil {
		return 0, err
	}
	if !short.Any {
		return 0, errors.New("the other servers hold nothing, so it may have the only copy of anything")
	}
	if packs = d.short.narrow(short); packs == 0 {
		d.short = shortfall{}
	}
	return packs, nil
}

// held returns how many packs the servers hold, and whether those are all that they were given.
func (d *Departure) held(ctx context.Context, servers replica.Servers) (held int, known bool, _ error) {
	leaving := among(servers, d.Names)
	own := survey(ctx, leaving)
	for _, name := range d.Names {
		// One whose address has gone to another server counts as down.
		if _, listed := own.states[name]; !listed && !d.Census.Store.Ignores(name) {
			return 0, false, fmt.Errorf("there is no store server named %s", name)
		}
	}
	known = len(leaving) == len(d.Names)
	for _, s := range leaving {
		packs, open := own.states[s.Name].packs()
		held += packs
		known = known && open && s.Filling == ""
	}
	return held, known, nil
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
