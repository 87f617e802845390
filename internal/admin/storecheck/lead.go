package storecheck

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A large check is cut into parts, each a range of actors, and the registry has the result of each part that is done.
// The nodes deal the parts out among themselves (help.go), while the process that wants the check takes any that are left.
// Nothing is claimed, since a part that is done twice costs only time. So a check needs no node, and outlasts any process.
//
// A part's result only names the actors that failed. The leader checks those again, and reports what it finds itself.
// So a node that is cut off from the store raises no false alarm, and a fault that has since been mended is not reported.

// These numbers are judgements.
const (
	minPart     = 256  // minPart is the fewest actors that are worth a part.
	maxParts    = 2048 // maxParts bounds what a check takes of the registry.
	maxSuspects = 32   // The leader does a part again if more of its actors than this have failed.
	// keptFor is how long a check that makes no progress is kept for its leader.
	keptFor   = 24 * time.Hour
	lookEvery = time.Second
)

// Summary is the result of a check.
type Summary struct {
	Templates int       `json:"templates"`
	Actors    int       `json:"actors"`
	Copies    int       `json:"least_copies"`
	Problems  []Finding `json:"problems"`
	Builds    []string  `json:"-"` // Builds has the sandbox builds that those need.
}

// Add counts a finding.
func (s *Summary) Add(f Finding) {
	switch f.Kind {
	case "actor":
		s.Actors++
	case "template":
		s.Templates++
	}
	s.Copies = min(s.Copies, f.Copies)
	s.Builds = withBuilds(s.Builds, f.Build)
	if f.Problem != "" {
		s.Problems = append(s.Problems, f)
	}
}

func withBuilds(builds []string, more ...string) []string {
	for _, build := range more {
		if build != "" && !slices.Contains(builds, build) {
			builds = append(builds, build)
		}
	}
	return builds
}

// A Leader sees one check of the templates and the actors through.
type Leader struct {
	Registry *registry.Registry
	Store    store.Counter
	Key      *checkpoint.Key
	// Check says what is wanted. Run fills in its name, its time and its parts.
	Check storelist.SharedCheck
	// Tell is given news of a check that has several parts.
	Tell func(news string)
	// InNode is set in a node, which checks one actor at a time.
	InNode bool
	// Since is the earliest start of a check whose results may be used. An older check would miss what has been damaged since.
	Since time.Time
	// MinPart stands for the constant, if a test sets it.
	MinPart int
}

// NameOf returns the name under which a check is shared.
func NameOf(c storelist.SharedCheck) string {
	sum := sha256.New()
	fmt.Fprintln(sum, c.Store, c.Want)
	for _, s := range c.Leaving {
		fmt.Fprintln(sum, s.Name, s.Retirement, s.Relieved)
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
}

// Run goes on with the check, or begins it. The proof of a retirement that fails is kept, so the next try looks only at what failed.
func (l Leader) Run(ctx context.Context) (Summary, error) {
	summary := Summary{Copies: math.MaxInt, Problems: []Finding{}}
	check, err := l.open(ctx)
	if err != nil {
		return summary, err
	}
	c := newChecker(l.Registry, scoped{l.Store, check}, l.Key, check.Want)
	c.inNode = l.InNode
	if len(check.Ends) == 0 {
		err := c.checkAll(ctx, summary.Add)
		return summary, err
	}
	if err := c.checkTemplates(ctx, summary.Add); err != nil {
		return summary, err
	}
	parts, err := l.finishParts(ctx, c, check)
	if err != nil {
		return summary, err
	}
	for number, part := range parts {
		if len(part.Suspects) > 0 || part.TooMany {
			if part, err = c.recheckPart(ctx, check, number, part, summary.Add); err != nil {
				return summary, err
			}
			if err := l.Registry.StoreChecks().PutCheckedPart(ctx, check, number, part); err != nil {
				return summary, err
			}
		}
		summary.Actors += part.Sound
		summary.Copies = min(summary.Copies, part.Copies)
		summary.Builds = withBuilds(summary.Builds, part.Builds...)
	}
	if len(check.Leaving) > 0 && len(summary.Problems) > 0 {
		return summary, nil
	}
	return summary, l.Registry.StoreChecks().End(ctx, check.Name)
}

// open returns the check that is under way, or a new one. A check of one part is not put in the registry.
func (l Leader) open(ctx context.Context) (storelist.SharedCheck, error) {
	check := l.Check
	check.Name = NameOf(check)
	check.Began = time.Now()
	begun, err := l.Registry.StoreChecks().Get(ctx, check.Name)
	if err != nil {
		return check, err
	}
	if begun.Name != "" && begun.Began.Before(l.Since) {
		if err := l.Registry.StoreChecks().End(ctx, begun.Name); err != nil {
			return check, err
		}
	} else if begun.Name != "" {
		ended, err := endIfStale(ctx, l.Registry, begun)
		if err != nil {
			return check, err
		}
		if !ended {
			l.Tell("going on with the check that began at " + begun.Began.Local().Format(time.DateTime))
			return begun, nil
		}
	}
	if check.Ends, err = l.cut(ctx); err != nil || len(check.Ends) == 0 {
		return check, err
	}
	return l.Registry.StoreChecks().Begin(ctx, check)
}

// endIfStale ends a check that has made no progress for keptFor, and reports whether it did.
func endIfStale(ctx context.Context, reg *registry.Registry, check storelist.SharedCheck) (bool, error) {
	if time.Since(check.Began) < keptFor {
		return false, nil
	}
	parts, err := reg.StoreChecks().CheckedParts(ctx, check)
	if err != nil {
		return false, err
	}
	for _, part := range parts {
		if time.Since(part.Ended) < keptFor {
			return false, nil
		}
	}
	return true, reg.StoreChecks().End(ctx, check.Name)
}

// cut returns the ends of parts that have about as many actors each.
func (l Leader) cut(ctx context.Context) (ends []actor.ID, _ error) {
	size := cmp.Or(l.MinPart, minPart)
	actors := 0
	err := eachActor(ctx, l.Registry, "", "", func(rec actor.Record) {
		actors++
		if actors%size == 0 {
			ends = append(ends, rec.ID)
		}
	})
	var fewer []actor.ID
	for some := range slices.Chunk(ends, len(ends)/maxParts+1) {
		fewer = append(fewer, some[len(some)-1])
	}
	return fewer, err
}

// finishParts does parts until all have results, and returns those. It remembers the results that it has seen,
// since another leader of the same check may end it.
func (l Leader) finishParts(ctx context.Context, c *checker, check storelist.SharedCheck) (map[int]storelist.CheckedPart, error) {
	total := len(check.Ends) + 1
	var mu sync.Mutex
	parts := map[int]storelist.CheckedPart{}
	note := func(more map[int]storelist.CheckedPart) {
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(parts, more)
		l.Tell(fmt.Sprintf("%d%% of the actors are checked", 100*len(parts)/total))
	}
	look := func(ctx context.Context) {
		if done, err := l.Registry.StoreChecks().CheckedParts(ctx, check); err == nil {
			note(done)
		}
	}
	isDone := func(number int) bool {
		mu.Lock()
		defer mu.Unlock()
		_, done := parts[number]
		return done
	}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() {
		for wait.Sleep(watching, lookEvery) == nil {
			look(watching)
		}
	})
	look(ctx)
	// The nodes go through their parts in order, so a random one is seldom in hand.
	for _, number := range rand.Perm(total) {
		if isDone(number) {
			continue
		}
		part, err := c.checkPart(ctx, check, number, func(Finding) {})
		if err == nil {
			err = l.Registry.StoreChecks().PutCheckedPart(ctx, check, number, part)
		}
		if err != nil {
			return nil, err
		}
		note(map[int]storelist.CheckedPart{number: part})
		look(ctx)
	}
	return parts, nil
}

// checkPart checks the actors of one part, and calls failed for each that has a problem.
func (c *checker) checkPart(
	ctx context.Context, check storelist.SharedCheck, number int, failed func(Finding),
) (storelist.CheckedPart, error) {
	var after, last actor.ID
	if number > 0 {
		after = check.Ends[number-1]
	}
	if number < len(check.Ends) {
		last = check.Ends[number]
	}
	part := storelist.CheckedPart{Copies: math.MaxInt32}
	err := c.checkActors(ctx, after, last, func(f Finding) { addTo(&part, f, failed) })
	part.Ended = time.Now()
	return part, cmp.Or(context.Cause(ctx), err)
}

// recheckPart is checkPart for only those actors that have failed before.
func (c *checker) recheckPart(
	ctx context.Context, check storelist.SharedCheck, number int, part storelist.CheckedPart, failed func(Finding),
) (storelist.CheckedPart, error) {
	if part.TooMany {
		return c.checkPart(ctx, check, number, failed)
	}
	suspects := part.Suspects
	part.Suspects = nil
	for _, id := range suspects {
		rec, _, err := c.registry.Actors().Get(ctx, id)
		if actor.CodeOf(err) == actor.NotFound {
			continue
		}
		if err != nil {
			return part, err
		}
		f, exists, err := c.checkActor(ctx, rec)
		if err != nil {
			return part, err
		}
		if exists {
			addTo(&part, f, failed)
		}
	}
	return part, context.Cause(ctx)
}

func addTo(part *storelist.CheckedPart, f Finding, failed func(Finding)) {
	if f.Problem == "" {
		part.Sound++
		part.Copies = min(part.Copies, f.Copies)
		part.Builds = withBuilds(part.Builds, f.Build)
		return
	}
	failed(f)
	part.Suspects = append(part.Suspects, actor.ID(f.Name))
	if part.TooMany || len(part.Suspects) > maxSuspects {
		part.Suspects, part.TooMany = nil, true
	}
}
