package overview

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// An overview is reused for minInterval, or for intervalPerNode for each node if that is longer.
	minInterval     = 500 * time.Millisecond
	intervalPerNode = 4 * time.Millisecond
	// The gatherer gets leadTimeout to answer. If it does not, this router gathers for itself, for avoidLeadFor.
	leadTimeout  = time.Second
	avoidLeadFor = 15 * time.Second
)

// Config is how a Board reaches the cluster.
type Config struct {
	Self actor.Holder
	// Nodes returns the nodes that have a lease.
	Nodes func() []actor.Node
	// Report asks a node, which may be this one, about itself.
	Report func(context.Context, actor.Node, Sample) (Report, error)
	// Gather calls another node's Board.Gather.
	Gather func(context.Context, actor.Node) (actor.Overview, error)
	// Count is registry.Count.
	Count func(ctx context.Context, most int64) (n int64, exact bool, err error)
	// Examine asks every registry member and store server for its state, and adds the nodes that are missing. It may be nil.
	// It also returns the servers that it has asked.
	Examine func(context.Context) ([]actor.Member, []actor.StoreServer)
}

// Board makes overviews. It is safe for concurrent use. Its callers share what it returns, and must not change it.
type Board struct {
	cfg      Config
	shown    shared // shown caches the result of Get.
	own      shared // own caches the result of Gather.
	gatherer gatherer
	// avoidedLead failed to answer, and is not asked again before avoidUntil. Only fetch uses these two fields.
	avoidedLead actor.Holder
	avoidUntil  time.Time
}

// New returns a Board. It does nothing until it is asked.
func New(cfg Config) *Board {
	b := &Board{cfg: cfg}
	b.gatherer = gatherer{cfg: &b.cfg, nodes: map[string]*nodeState{}, asks: make(chan struct{}, asksAtOnce)}
	return b
}

// Get returns the latest overview, from whichever node gathers. No node can hold it up for much over a second.
func (b *Board) Get() actor.Overview { return b.shown.get(b.fetch) }

// Gather is Get for a caller that has chosen this node to gather.
func (b *Board) Gather() actor.Overview { return b.own.get(b.gatherer.gather) }

// fetch asks the lead node, which is the first by name. It gathers locally if this node is the lead, or if the lead fails.
func (b *Board) fetch() actor.Overview {
	if nodes := b.cfg.Nodes(); len(nodes) > 0 {
		lead := slices.MinFunc(nodes, func(a, b actor.Node) int { return strings.Compare(a.Node, b.Node) })
		if lead.Holder != b.cfg.Self && (lead.Holder != b.avoidedLead || time.Now().After(b.avoidUntil)) {
			ctx, cancel := context.WithTimeout(context.Background(), leadTimeout)
			defer cancel()
			if o, err := b.cfg.Gather(ctx, lead); err == nil {
				return withLists(o)
			}
			b.avoidedLead = lead.Holder
			b.avoidUntil = time.Now().Add(avoidLeadFor)
		}
	}
	return withLists(b.Gather())
}

// withLists has empty lists where o has nil, which JSON would show as null.
func withLists(o actor.Overview) actor.Overview {
	o.Actors.Estimated = append([]string{}, o.Actors.Estimated...)
	o.Queues.Longest = append([]actor.Mailbox{}, o.Queues.Longest...)
	o.Problems = append([]actor.Member{}, o.Problems...)
	o.Refusals = append([]actor.Refusals{}, o.Refusals...)
	o.Rollbacks = append([]actor.Rollback{}, o.Rollbacks...)
	o.Nodes = append([]actor.NodeOverview{}, o.Nodes...)
	for i, n := range o.Nodes {
		if n.Running == nil {
			o.Nodes[i].Running = []actor.Worker{}
		}
	}
	return o
}

// shared is an overview that is made by one caller at a time, and reused until its Every has passed.
type shared struct {
	making singleflight.Group

	mu         sync.Mutex
	latest     actor.Overview
	gatheredAt time.Time
}

func (s *shared) get(remake func() actor.Overview) actor.Overview {
	_, _, _ = s.making.Do("", func() (any, error) {
		if o := s.read(); o.Age >= o.Every {
			o = remake()
			s.mu.Lock()
			defer s.mu.Unlock()
			s.latest = o
			s.gatheredAt = time.Now().Add(-time.Duration(o.Age) * time.Millisecond)
		}
		return nil, nil
	})
	return s.read()
}

func (s *shared) read() actor.Overview {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.latest
	o.Age = time.Since(s.gatheredAt).Milliseconds()
	return o
}
