package front

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// listEvery is how often a cell's tenants are listed while no call waits for that, and listTimeout bounds one listing.
	// Both are judgements.
	listEvery   = 2 * time.Second
	listTimeout = time.Minute
	// Anybody can have the lists read again, by naming an unknown tenant. So after a listing, a cell rests for restFactor times as long.
	restFactor = 2
	// longestRest keeps one slow listing from delaying the next for long.
	longestRest = time.Second
)

// list is a cell's tenants. It has every tenant that existed from when it was begun until it was complete.
type list struct {
	begun time.Time
	// names is sorted.
	names []string
	ids   map[string]bool
}

func (l *list) hasName(name string) bool {
	_, found := slices.BinarySearch(l.names, name)
	return found
}

// owns reports whether one of the tenants owns an actor.
func (l *list) owns(id actor.ID) bool {
	return slices.ContainsFunc(actor.PossibleTenants(id), l.hasName)
}

// overlaps reports whether one of the tenants owns any of the names that another tenant would.
func (l *list) overlaps(tenant string) bool {
	prefix := actor.Tenant{Name: tenant}.Prefix()
	longer, _ := slices.BinarySearch(l.names, prefix)
	return l.owns(actor.ID(prefix)) || longer < len(l.names) && strings.HasPrefix(l.names[longer], prefix)
}

// directory keeps a copy of each cell's list.
type directory struct {
	cells []*cell

	mu sync.Mutex
	// changed is closed and replaced whenever a cell has a new list.
	changed chan struct{}
}

// follow keeps a cell's list up to date, until ctx ends.
func (d *directory) follow(ctx context.Context, c *cell) {
	failing := false
	for ctx.Err() == nil {
		l, err := c.readList(ctx)
		if err != nil {
			if !failing && ctx.Err() == nil {
				c.log.Warn("cannot list the cell's tenants", "error", err)
			}
			failing = true
			_ = wait.Sleep(ctx, retryEvery) // The loop's condition checks ctx.
			continue
		}
		failing = false
		c.tenants.Store(l)
		d.mu.Lock()
		close(d.changed)
		d.changed = make(chan struct{})
		d.mu.Unlock()
		_ = wait.Sleep(ctx, min(max(retryEvery, restFactor*time.Since(l.begun)), longestRest)) // The loop's condition checks ctx.
		select {
		case <-c.wanted:
		case <-time.After(listEvery):
		case <-ctx.Done():
		}
	}
}

func (c *cell) readList(ctx context.Context) (*list, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	r, err := c.pick(ctx)
	if err != nil {
		return nil, err
	}
	ctx, detach := r.untilSilent(ctx)
	defer detach()
	l := &list{begun: time.Now(), ids: map[string]bool{}}
	tenants, err := r.client.Tenants(ctx)
	for _, t := range tenants {
		l.names = append(l.names, t.Name)
		l.ids[t.ID] = true
	}
	slices.Sort(l.names)
	return l, err
}

// find returns the one cell whose list has something, or nil if every cell has said that it has not.
// It waits for no cell if it knows of just one that has.
func (d *directory) find(ctx context.Context, what string, has func(*list) bool) (*cell, error) {
	found, err := d.ask(ctx, d.cells, has, func(found []*cell) bool { return len(found) == 1 })
	switch {
	case err != nil:
		return nil, actor.Errorf(actor.NotDelivered, "cannot tell which cell has %s, since %v: try again", what, err)
	case len(found) > 1:
		return nil, actor.Errorf(actor.NotDelivered, "%s is in the cells %s: an admin must delete it from all but one", what, namesOf(found))
	case len(found) == 0:
		return nil, nil
	}
	return found[0], nil
}

// ask returns those of some cells whose lists have something. It returns as soon as those are enough,
// and otherwise once each cell has given a list that was begun after this call.
func (d *directory) ask(ctx context.Context, cells []*cell, has func(*list) bool, enough func([]*cell) bool) ([]*cell, error) {
	asked := time.Now()
	for {
		d.mu.Lock()
		changed := d.changed
		d.mu.Unlock()
		var found, unheard []*cell
		for _, c := range cells {
			l := c.tenants.Load()
			if has(l) {
				found = append(found, c)
			}
			if !l.begun.After(asked) {
				unheard = append(unheard, c)
			}
		}
		if enough(found) || len(unheard) == 0 {
			return found, nil
		}
		for _, c := range unheard {
			select {
			case c.wanted <- struct{}{}:
			default:
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("no list of tenants has come from %s", namesOf(unheard))
		}
	}
}

func namesOf(cells []*cell) string {
	var names []string
	for _, c := range cells {
		names = append(names, c.name)
	}
	return strings.Join(names, " and ")
}
