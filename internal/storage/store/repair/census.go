package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// These numbers are judgements.
const (
	// fewPacks is the most packs of one volume that an answer repairs, or has the servers check. A restart leaves a few
	// that were put or deleted meanwhile, and the cluster should not have to wait for the next review of those.
	fewPacks = 16
	// maxNamed is the most packs of one volume that an answer names.
	maxNamed = 256
	// askTimeout bounds one question. What a node has listed or repaired by then is not lost.
	askTimeout = time.Minute
)

var errOtherServers = errors.New("the list of store servers has just changed")

// A Census finds the packs that lack copies, as of now. It asks each volume's reviewer, which has a mirror of that volume.
// So no process lists the store. It is safe for concurrent use.
type Census struct {
	Store *replica.Store
	// Self and Nodes are as in Config. Self is empty in a command, which does the listing itself if there are no nodes.
	Self  string
	Nodes func() []string
	// Ask calls Answer on another node.
	Ask func(ctx context.Context, node string, q actor.ShortageQuery) (actor.Shortage, error)

	repairer atomic.Pointer[repairer] // repairer is set by Run.
}

// take puts a question to all the reviewers, and adds up their answers.
func (c *Census) take(ctx context.Context, servers replica.Servers, q actor.ShortageQuery) (all actor.Shortage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	q.Placement = placementOf(servers)
	shares := map[string][]int{}
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		node := c.Self
		if c.Ask != nil {
			node = ownerOf(uint64(volume), c.Self, c.Nodes())
		}
		shares[node] = append(shares[node], volume)
	}
	var mu sync.Mutex
	var asking errgroup.Group
	for node, volumes := range shares {
		q := q
		q.Volumes = volumes
		asking.Go(func() (err error) {
			var part actor.Shortage
			if node == c.Self {
				part, err = c.Answer(ctx, q)
			} else if part, err = c.Ask(ctx, node, q); err != nil {
				err = fmt.Errorf("node %s: %w", node, err)
			}
			mu.Lock()
			defer mu.Unlock()
			all.Short = append(all.Short, part.Short...)
			all.Unheard = append(all.Unheard, part.Unheard...)
			all.Any = all.Any || part.Any
			return err
		})
	}
	err := asking.Wait()
	slices.Sort(all.Unheard)
	all.Unheard = slices.Compact(all.Unheard)
	return all, err
}

// Answer answers a question about some volumes. Only odd packs can be short, so the question must be one that
// a pack which is at home passes.
func (c *Census) Answer(ctx context.Context, q actor.ShortageQuery) (answer actor.Shortage, _ error) {
	servers := c.Store.Servers()
	if placementOf(servers) != q.Placement {
		return answer, errOtherServers
	}
	n := &count{ShortageQuery: q, repairer: c.repairer.Load()}
	if n.repairer != nil {
		n.mirrors = &n.repairer.mirrors
		n.view = n.repairer.view.Load().renew(ctx, servers, 0, n.repairer.Grace)
	} else {
		n.mirrors = new(mirrors)
		n.view = survey(ctx, servers)
	}
	short := make([]map[seaweed.Key]replica.Servers, len(q.Volumes))
	var counting errgroup.Group
	counting.SetLimit(parallelVolumes)
	for i, volume := range q.Volumes {
		counting.Go(func() error {
			if ctx.Err() == nil {
				short[i] = n.shortPacks(ctx, volume)
			}
			return ctx.Err()
		})
	}
	if err := counting.Wait(); err != nil {
		return answer, err
	}
	for i, volume := range q.Volumes {
		if len(short[i]) > 0 {
			answer.Short = append(answer.Short, describeShort(volume, short[i]))
		}
	}
	for _, server := range servers {
		s := n.view.states[server.Name]
		if slices.ContainsFunc(q.Volumes, func(v int) bool { return !s.volume(v).Open() }) {
			answer.Unheard = append(answer.Unheard, server.Name)
		}
		held, _ := s.packs()
		answer.Any = answer.Any || held > 0 && !slices.Contains(q.Without, server.Name)
	}
	return answer, nil
}

func describeShort(volume int, short map[seaweed.Key]replica.Servers) actor.ShortVolume {
	v := actor.ShortVolume{Volume: volume, Packs: len(short)}
	if len(short) <= maxNamed {
		for key := range short {
			v.Keys = append(v.Keys, uint64(key))
		}
	}
	return v
}

// A count is the work on one answer.
type count struct {
	actor.ShortageQuery
	repairer *repairer // repairer is nil in a command.
	mirrors  *mirrors

	mu   sync.Mutex
	view *view // view is guarded by mu. A server that fails is marked as down, since it might take long over every volume.
}

// shortPacks returns the packs of a volume that are short, and that repair could copy.
func (n *count) shortPacks(ctx context.Context, volume int) map[seaweed.Key]replica.Servers {
	if n.repairer == nil {
		defer n.mirrors.drop(volume)
	}
	held, view := n.look(ctx, volume, true, n.concerns)
	short := maps.Clone(held)
	maps.DeleteFunc(short, func(_ seaweed.Key, holders replica.Servers) bool { return !n.isShort(holders) })
	// A pack may only have been in the middle of a put or a deletion.
	lookAgain := func() {
		if before := short; len(before) > 0 {
			short, view = n.look(ctx, volume, false, n.isShort)
			maps.DeleteFunc(short, func(key seaweed.Key, _ replica.Servers) bool { return before[key] == nil })
		}
	}
	lookAgain()
	if r := n.repairer; n.Mend && r != nil && len(short) > 0 && len(short) <= fewPacks && !r.hasTwoClusters(ctx, view, volume) {
		if work := &r.work[volume]; work.lockSoon(ctx) {
			lookAgain()
			for key, holders := range short {
				r.repairKeyBy(ctx, r.repairing, n.latestView, volume, key, holders)
			}
			work.repairing.Unlock()
		}
		lookAgain()
	}
	for key, holders := range short {
		if !n.isBeyondRepair(ctx, volume, key, holders) {
			return short
		}
		delete(short, key)
	}
	if len(n.HeldBy) > 0 && n.Need == replica.Copies {
		return n.firstUnsound(ctx, volume, held)
	}
	return nil
}

func (n *count) latestView() *view {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.view
}

// look refreshes a volume's mirror, and returns the odd packs that pick chooses.
func (n *count) look(
	ctx context.Context, volume int, first bool, pick func(replica.Servers) bool,
) (map[seaweed.Key]replica.Servers, *view) {
	view := n.latestView()
	m := n.mirrors.lock(volume, view.servers)
	defer m.Unlock()
	// The mirror would lose the index of every server whose listing was cancelled.
	if _, failed := m.refresh(context.WithoutCancel(ctx), view, first); len(failed) > 0 {
		n.mu.Lock()
		n.view = n.view.without(func(s *replica.Server) bool { return slices.Contains(failed, s) })
		n.mu.Unlock()
	}
	return m.oddPacks(view, pick), view
}

// concerns reports whether the question may be about a pack with these holders.
func (n *count) concerns(holders replica.Servers) bool {
	if len(n.HeldBy) > 0 {
		return len(among(holders, n.HeldBy)) > 0
	}
	return len(n.counted(holders)) < n.Need
}

func (n *count) isShort(holders replica.Servers) bool {
	return n.concerns(holders) && len(n.counted(holders)) < n.Need
}

// counted returns the holders whose copies count.
func (n *count) counted(holders replica.Servers) replica.Servers {
	return slices.DeleteFunc(slices.Clone(holders), func(s *replica.Server) bool { return slices.Contains(n.Without, s.Name) })
}

// isBeyondRepair reports whether all the holders find their copies of a pack damaged or gone. No waiting would help it.
// It takes the servers' word for a sound copy if somebody waits for the answer, and otherwise reads that copy.
func (n *count) isBeyondRepair(ctx context.Context, volume int, key seaweed.Key, holders replica.Servers) bool {
	for _, server := range holders {
		id, err := identify(ctx, server, volume, key)
		if r := n.repairer; err == nil && r != nil && len(n.HeldBy) == 0 {
			err = r.inspectSeldom(ctx, server, volume, id)
		}
		if !needsNewCopy(err) {
			return false
		}
	}
	return true
}

// inspectSeldom reads a copy, unless one of its volume was found sound within Config.Grace. It then takes this one for sound too.
func (r *repairer) inspectSeldom(ctx context.Context, server *replica.Server, volume int, id actor.PackID) error {
	found := &r.work[volume].foundCopyable
	if at := found.Load(); at != nil && time.Since(*at) < r.Grace {
		return nil
	}
	err := r.newJob(r.repairing, id).inspect(ctx, server)
	if err == nil {
		found.Store(new(time.Now()))
	}
	return err
}

// firstUnsound has the servers check the copies that count, of a few packs that seem to have enough. It returns one that has too few.
// Repair checks every copy before it takes a pack off a server that is leaving, so such a pack is among those that are left there.
func (n *count) firstUnsound(ctx context.Context, volume int, packs map[seaweed.Key]replica.Servers) map[seaweed.Key]replica.Servers {
	checked := 0
	for key, holders := range packs {
		if n.isShort(holders) {
			continue
		}
		if !hasSoundCopies(ctx, volume, key, n.counted(holders)) {
			return map[seaweed.Key]replica.Servers{key: holders}
		}
		checked++
		if checked == fewPacks {
			break
		}
	}
	return nil
}

// A shortfall follows the packs that have been short in every answer of a series. It adds no pack later,
// because in a busy store some put is always half done. Its zero value begins a series.
type shortfall struct {
	keys    map[int][]uint64 // keys has those packs, for each volume that an answer has named in full.
	unheard []string
}

// narrow adds an answer to the series, and returns how many packs are left.
// The series begins again if other servers have been heard, since a pack that cannot be seen is not short.
func (s *shortfall) narrow(answer actor.Shortage) (left int) {
	if s.keys == nil || !slices.Equal(s.unheard, answer.Unheard) {
		*s = shortfall{keys: map[int][]uint64{}, unheard: answer.Unheard}
	}
	var short [seaweed.Volumes + 1]actor.ShortVolume
	for _, v := range answer.Short {
		short[v.Volume] = v
	}
	for volume, now := range short {
		before, named := s.keys[volume]
		switch {
		case named && len(before) == 0:
		case now.Packs > len(now.Keys):
			left += now.Packs
			continue
		case named:
			s.keys[volume] = slices.DeleteFunc(before, func(key uint64) bool { return !slices.Contains(now.Keys, key) })
		default:
			s.keys[volume] = now.Keys
		}
		left += len(s.keys[volume])
	}
	return left
}
