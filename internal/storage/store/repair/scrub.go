package repair

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Each server has a scrubber of its own, which reads that server's copies in the order of their keys, over and over.
// It runs in the node of the server's machine, since only a node has the key that shows a forgery, and knows which packs are dead.
// So a pass takes no longer in a larger cluster, and crosses no network. The nodes share out the servers that have none beside them.

// surveysPerBookmark is how many times Config.Every a scrubber works before it records its place. That is a minute as a rule.
const surveysPerBookmark = 12

// Bookmarks is the part of storelist.Stores that remembers how far each server has been scrubbed.
type Bookmarks interface {
	ScrubPlace(ctx context.Context, server string) (actor.ScrubPlace, error)
	PutScrubPlace(ctx context.Context, server string, place actor.ScrubPlace) error
}

// scrubs reports whether a server's scrubber falls to this node, and whether the two share a machine.
func (r *repairer) scrubs(server *replica.Server) (mine, local bool) {
	if r.NodesOn != nil {
		if beside := r.NodesOn(server.Machine); len(beside) > 0 {
			return ownerOf(replica.Seed(server.Name), "", beside) == r.Self, true
		}
	}
	return r.mine(replica.Seed(server.Name)), false
}

// keepScrubbing runs the scrubbers that fall to this node.
func (r *repairer) keepScrubbing(ctx context.Context) {
	isMine := func(server *replica.Server) bool {
		mine, _ := r.scrubs(server)
		return mine
	}
	r.keepTending(ctx, isMine, func(ctx context.Context, name string) {
		r.scrubWithRests(ctx, r.ScrubPause, func() bool { return r.scrubServer(ctx, name) })
	})
}

// scrubWithRests repeats a pass until it returns false. A small store is left alone for most of the time.
// The least pause doubles, up to longest, until this node meets damage.
func (r *repairer) scrubWithRests(ctx context.Context, longest time.Duration, pass func() bool) {
	least := r.ScrubPause
	found := r.Stats.Damaged.Load()
	for pause := least; wait.Sleep(ctx, pause) == nil; {
		start := time.Now()
		if !pass() {
			return
		}
		least = min(2*least, longest)
		if now := r.Stats.Damaged.Load(); now != found {
			least, found = r.ScrubPause, now
		}
		pause = max(least, min(2*time.Since(start), time.Hour))
	}
}

// scrubServer goes on with a server's pass, and reports whether it came to the end.
// It stops if the server is down, has been removed, or falls to another node.
func (r *repairer) scrubServer(ctx context.Context, name string) bool {
	server := r.serverNamed(name)
	if server == nil {
		return false
	}
	mine, local := r.scrubs(server)
	state := survey(ctx, replica.Servers{server}).states[name]
	if held, _ := state.packs(); !mine || held == 0 {
		return false
	}
	pace := r.scrubbing
	if local {
		pace = newPace(r.ScrubRate)
	}
	mark, err := r.openBookmark(ctx, name)
	if err != nil {
		return false
	}
	from := mark.recorded
	for volume := max(from.Volume, 1); volume < seaweed.CatalogVolume; volume++ {
		if v := state.volume(volume); v.Puts <= v.Deletes {
			continue
		}
		var index seaweed.Index
		err := server.Do(ctx, func(ctx context.Context) error {
			_, _, err := server.Refresh(ctx, volume, &index)
			return err
		})
		if err != nil && !errors.Is(err, seaweed.ErrRefused) {
			return false
		}
		for _, key := range index.Keys() {
			if volume == from.Volume && uint64(key) <= from.Key {
				continue
			}
			r.yieldToWakes(ctx)
			if server = r.serverNamed(name); server == nil {
				return false
			}
			if mine, _ := r.scrubs(server); !mine || !r.scrubCopy(ctx, pace, server, volume, key) {
				return false
			}
			mark.advance(ctx, actor.ScrubPlace{Volume: volume, Key: uint64(key)})
		}
	}
	mark.record(ctx, actor.ScrubPlace{})
	return true
}

// scrubCopy reads one copy, and repairs its pack if that is not shown to be sound and live. It reports false if the server is down.
func (r *repairer) scrubCopy(ctx context.Context, pace pace, server *replica.Server, volume int, key seaweed.Key) bool {
	var data []byte
	id, err := identify(ctx, server, volume, key)
	if err == nil {
		data, err = r.fetch(ctx, server, id, demand{class: iopriority.Background})
	}
	if err != nil && !isVerdict(err) && server.Do(ctx, server.Ping) != nil {
		return false
	}
	servers := r.store.Servers()
	switch {
	case isBadCopy(err):
		r.repairAmong(ctx, pace, servers, volume, key)
	case err != nil, !r.authentic(data), r.isFoundDead(ctx, servers, server, id):
		likely := servers.Order(key.Group(volume)).Likely()
		if !holds(likely, server) {
			likely = append(likely, server)
		}
		r.repairAmong(ctx, pace, likely, volume, key)
	}
	r.Stats.ScrubbedBytes.Add(int64(len(data)))
	pace.spend(ctx, len(data))
	return ctx.Err() == nil
}

// isFoundDead asks whether a pack is dead. The second and third servers of its home leave that to the first.
func (r *repairer) isFoundDead(ctx context.Context, servers replica.Servers, server *replica.Server, id actor.PackID) bool {
	if home := servers.First(seaweed.GroupOfPack(id)); len(home) > 0 && holds(home[1:], server) && !home[0].Silent() {
		return false
	}
	r.asking.spend(ctx, min(len(r.Nodes()), len(servers))*registryCost)
	return r.dead(ctx, id)
}

// repairAmong repairs the pack that has a key, from the copies that some servers have.
func (r *repairer) repairAmong(ctx context.Context, pace pace, servers replica.Servers, volume int, key seaweed.Key) {
	var mu sync.Mutex
	var holders replica.Servers
	servers.Each(func(server *replica.Server) {
		if _, err := identify(ctx, server, volume, key); err == nil || isBadCopy(err) {
			mu.Lock()
			defer mu.Unlock()
			holders = append(holders, server)
		}
	})
	near := func() *view { return r.viewOf(ctx, r.store.Servers().Order(key.Group(volume)).Likely()) }
	r.repairKeyBy(ctx, pace, near, volume, key, holders)
}

// keepScrubbingObjects reads every copy of every object, over and over, if their volume falls to this node.
// Objects are few, and each is judged with all its copies. Most are segments of the catalog, which are pruned within minutes.
func (r *repairer) keepScrubbingObjects(ctx context.Context) {
	r.scrubWithRests(ctx, r.ObjectScrubPause, func() bool {
		if r.mine(seaweed.CatalogVolume) {
			r.scrubObjects(ctx)
		}
		return true
	})
}

func (r *repairer) scrubObjects(ctx context.Context) {
	holders, _ := r.view.Load().list(ctx, seaweed.CatalogVolume)
	if r.isOfTwoClusters(ctx, holders) {
		return
	}
	for key := range holders {
		r.yieldToWakes(ctx)
		if ctx.Err() != nil {
			return
		}
		r.repairKey(ctx, r.scrubbing, seaweed.CatalogVolume, key, holders[key])
	}
}

// yieldToWakes holds a scrubber to a pack a minute while wakes queue for the link. Even one
// pack in flight fills a slow link's buffers, and then faults lose packets.
func (r *repairer) yieldToWakes(ctx context.Context) {
	for range 60 {
		if r.Link.Delay() <= iopriority.Slow || wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

// A bookmark records how far one server's pass has come, so that any node can go on from there.
type bookmark struct {
	*repairer
	server     string
	recorded   actor.ScrubPlace
	recordedAt time.Time
}

func (r *repairer) openBookmark(ctx context.Context, server string) (b *bookmark, err error) {
	b = &bookmark{repairer: r, server: server, recordedAt: time.Now()}
	if r.Bookmarks != nil {
		b.recorded, err = r.Bookmarks.ScrubPlace(ctx, server)
	}
	return b, err
}

// advance records a place, if that is due.
func (b *bookmark) advance(ctx context.Context, place actor.ScrubPlace) {
	if time.Since(b.recordedAt) >= surveysPerBookmark*b.Every {
		b.record(ctx, place)
	}
}

// record may fail, which costs only some work that is done twice.
func (b *bookmark) record(ctx context.Context, place actor.ScrubPlace) {
	ctx, cancel := context.WithTimeout(ctx, deadTimeout)
	defer cancel()
	if b.Bookmarks != nil && place != b.recorded && b.Bookmarks.PutScrubPlace(ctx, b.server, place) == nil {
		b.recorded = place
	}
	b.recordedAt = time.Now()
}
