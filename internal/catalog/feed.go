package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// changeSet has the latest change of each key, so it does not grow while the same actors keep running.
type changeSet map[string]kv.Change

func (s changeSet) sorted() []kv.Change {
	return slices.SortedFunc(maps.Values(s), func(a, b kv.Change) int { return strings.Compare(a.Key, b.Key) })
}

var errReplacedAsWriter = errors.New("another writer has taken over")

// feed follows the registry, and divides its changes at each claim.
type feed struct {
	// news has a token when there is something that take has not returned.
	news chan struct{}
	// If writer is set, the feed has only the claims that follow revision since, and ends when another writer takes over.
	writer string
	since  int64

	mu        sync.Mutex
	claim     kv.Claim  // claim is the latest, or zero if take has returned it.
	claimed   changeSet // claimed has the changes before claim.
	unclaimed changeSet // unclaimed has the changes after it.
	passed    int64     // passed is the latest revision that the feed has been told of.
	err       error     // err is why the feed has ended.
}

// follow starts a feed of the changes after a revision. It lasts until ctx ends.
func follow(ctx context.Context, reg *registry.Registry, after int64, writer string, since int64) *feed {
	f := &feed{
		news:      make(chan struct{}, 1),
		writer:    writer,
		since:     since,
		claimed:   changeSet{},
		unclaimed: changeSet{},
	}
	go func() {
		err := reg.Catalog().FollowChanges(ctx, after, f)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.endLocked(err)
	}()
	return f
}

func (f *feed) endLocked(err error) {
	if f.err == nil {
		f.err = err
	}
	f.signal()
}

func (f *feed) signal() {
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// Changed implements kv.Follower.
func (f *feed) Changed(c kv.Change) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.unclaimed) == 0 {
		f.signal()
	}
	f.unclaimed[c.Key] = c
}

// Claimed implements kv.Follower.
func (f *feed) Claimed(c kv.Claim) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err != nil || c.Revision <= f.since {
		return
	}
	f.claim = c
	maps.Copy(f.claimed, f.unclaimed)
	f.unclaimed = changeSet{}
	f.signal()
}

// WriterIs implements kv.Follower.
func (f *feed) WriterIs(writer string, revision int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writer != "" && writer != f.writer && revision > f.since {
		f.endLocked(errReplacedAsWriter)
	}
}

// Passed implements kv.Follower.
func (f *feed) Passed(revision int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.passed = revision
}

// position returns the latest revision that the feed has been told of, or zero.
func (f *feed) position() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.passed
}

// take moves the changes before the latest claim to into, and returns that claim. If there has been
// none since the last call, the claim is zero, and the error says whether the feed has ended.
func (f *feed) take(into changeSet) (kv.Claim, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	claim := f.claim
	if claim.Number == 0 {
		return claim, f.err
	}
	maps.Copy(into, f.claimed)
	f.claim = kv.Claim{}
	f.claimed = changeSet{}
	return claim, nil
}

// hasUnclaimed reports whether any change waits for a claim.
func (f *feed) hasUnclaimed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.unclaimed) > 0
}

// takeUpTo is take for the first claim that is no earlier than revision. It waits for that.
func (f *feed) takeUpTo(revision int64, into changeSet) (kv.Claim, error) {
	for {
		claim, err := f.take(into)
		if err != nil || claim.Revision >= revision {
			return claim, err
		}
		if claim.Number == 0 {
			<-f.news
		}
	}
}
