// Package templatemount mounts each template that a node's actors use once, read-only, so that the host caches its files once.
//
// An actor's own volume has all of its files, and the template's mount is only a cache. The sentry reads a file from
// the mount while it is unchanged (patch 0030-files in third_party/gvisor). So an actor can always do without the mount.
//
// A guest must never see an I/O error, and one actor's read of a damaged page must not harm the others. But the kernel
// does not say whose read it is. So a read that fails is held back while every user is told to leave the mount. One
// that is waiting for that read cannot, and is killed, as it would be for a damaged page of its own.
package templatemount

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

const (
	// defaultLinger is how long a mount outlives its last user. Nine in ten pauses between a coding agent's tool calls are under 22 s.
	defaultLinger = 30 * time.Second
	// retryAfter is how long a template that has failed is not shared. It gives the store time for a repair.
	retryAfter = 10 * time.Minute
	// maxRememberedFailures is how many such templates the pool keeps a note of.
	maxRememberedFailures = 64
	// leastCache is what the mounts keep even for a large guest. It is a judgement.
	leastCache = 32 << 20
)

// Image is a template's disk. What is written to it is never saved.
type Image interface {
	volume.Device
	readahead.Source
	// Latest returns, sorted, the blocks that were read while the template was made.
	Latest() []uint32
	// Close fails the reads in progress.
	Close()
}

// User is a guest that reads from a mount.
type User interface {
	// LeaveTemplate returns once the guest has stopped using the mount, or has been killed.
	LeaveTemplate(cause error)
	// FailIO kills the guest, which may have seen an I/O error. It does not wait.
	FailIO(cause error)
}

// Config describes a Pool.
type Config struct {
	Volumes *volume.Host
	Open    func(context.Context, actor.Template) (Image, error)
	Log     *slog.Logger
	Linger  time.Duration // Linger is how long a mount outlives its last user. Zero means defaultLinger.
}

// Pool is a node's mounts of templates. A nil Pool shares nothing.
type Pool struct {
	cfg    Config
	failed *simplelru.LRU[actor.Root, time.Time] // failed says when each template last failed. It is guarded by mu.
	limit  atomic.Int64                          // limit is set by SetLimit.

	mu     sync.Mutex
	mounts map[actor.Root]*mount // mounts is guarded by mu, and is nil once the pool is closed.
}

// NewPool returns a pool that has no mounts yet.
func NewPool(cfg Config) *Pool {
	cfg.Linger = cmp.Or(cfg.Linger, defaultLinger)
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	p := &Pool{cfg: cfg, mounts: map[actor.Root]*mount{}}
	p.failed, _ = simplelru.NewLRU[actor.Root, time.Time](maxRememberedFailures, nil) // It fails only for a size of zero.
	return p
}

// A Handle is one guest's use of a mount. A nil Handle is for a guest that uses none.
type Handle struct {
	mount *mount
	user  User // user is guarded by Pool.mu. It is set once Root has given out the mount.
}

// Join starts to mount a template, unless it is mounted. It returns nil if the template is not to be shared.
func (p *Pool) Join(t actor.Template) *Handle {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	failedAt, failed := p.failed.Get(t.Root)
	failedRecently := failed && time.Since(failedAt) < retryAfter
	if p.mounts == nil || failedRecently {
		return nil
	}
	m := p.mounts[t.Root]
	if m == nil {
		m = p.startMountLocked(t)
	}
	if m.idle != nil {
		m.idle.Stop()
		m.idle = nil
	}
	h := &Handle{mount: m}
	m.handles[h] = true
	return h
}

// Root waits for the mount, and returns the folder that the guest sees as /. It stays open until Release.
// If the mount has failed, or ctx ends first, Root releases the handle and returns nil.
func (h *Handle) Root(ctx context.Context, user User) *os.File {
	if h == nil {
		return nil
	}
	m := h.mount
	select {
	case <-m.ready:
	case <-ctx.Done():
	}
	if v := m.volume.Load(); v != nil && v.Err() == nil {
		m.pool.mu.Lock()
		usable := m.handles[h] && m.currentLocked()
		if usable {
			h.user = user
		}
		m.pool.mu.Unlock()
		if usable {
			return v.Root
		}
	}
	h.Release()
	return nil
}

// Release gives up the handle, once the guest has left the mount or has been killed. It may be called again.
func (h *Handle) Release() {
	if h == nil {
		return
	}
	m := h.mount
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if !m.handles[h] {
		return
	}
	delete(m.handles, h)
	// A sandbox cannot die while it waits for a folder's block, so that read must end even if the store is away.
	if len(m.handles) > 0 {
		if v := m.volume.Load(); v != nil && h.user != nil {
			v.AbandonLookups()
		}
		return
	}
	if !m.currentLocked() || m.reads.Load() > 0 {
		m.closeLocked()
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(m.pool.cfg.Linger, func() {
		m.pool.mu.Lock()
		defer m.pool.mu.Unlock()
		if m.idle == timer {
			m.closeLocked()
		}
	})
	m.idle = timer
}

// inUse returns the volume that the guest reads from, if any.
func (h *Handle) inUse() *volume.Volume {
	if h == nil {
		return nil
	}
	h.mount.pool.mu.Lock()
	defer h.mount.pool.mu.Unlock()
	if !h.mount.handles[h] || h.user == nil {
		return nil
	}
	return h.mount.volume.Load()
}

// Err is like that of a Volume: the guest's output that was made before a nil Err saw no I/O error on the mount.
func (h *Handle) Err() error {
	if v := h.inUse(); v != nil {
		return v.Err()
	}
	return nil
}

// Cached returns the bytes of the mount that the host has cached, for all of its users together.
func (h *Handle) Cached() int64 {
	if v := h.inUse(); v != nil {
		return v.Cached()
	}
	return 0
}

// Reading reports whether a read of the mount is in progress, for any of its users.
func (h *Handle) Reading() bool { return h != nil && h.mount.reads.Load() > 0 }

// Refill starts to read again the pages that the kernel has evicted by itself. They are then charged to the node.
func (h *Handle) Refill() {
	if v := h.inUse(); v != nil {
		h.mount.refill(v)
	}
}

// Hint returns what to keep in the guest's checkpoint for ReadAhead: the blocks that the mount was first asked for.
// The guest's own record of the blocks that it uses lacks those, since it does not read them from its own disk.
func (h *Handle) Hint() []byte {
	if h.inUse() == nil {
		return nil
	}
	return h.mount.firstReads().Encode()
}

// ReadAhead starts to read the blocks of an earlier Hint, unless another guest has done so for this mount.
// With no hint, it reads those that a warm template read as it booted.
func (h *Handle) ReadAhead(hint []byte) {
	if h != nil && h.mount.hinted.CompareAndSwap(false, true) {
		go h.mount.readAhead(readahead.DecodeOrder(hint, maxHint))
	}
}

func (p *Pool) list() []*mount {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.mounts))
}

// Cached returns the bytes of all mounts that the host has cached.
func (p *Pool) Cached() (sum int64) {
	for _, m := range p.list() {
		sum += m.cached()
	}
	return sum
}

// SetLimit shrinks the mounts' caches to limit, which is half of the RAM that they share with the guests.
func (p *Pool) SetLimit(limit int64) {
	if p != nil {
		p.limit.Store(limit)
		p.shrink(limit)
	}
}

// MakeRoomFor gives back most of the cached pages, if a guest that holds so many bytes might not fit beside them.
// For a smaller guest they stay, however short RAM is: the next wakes would only wait to read them again.
func (p *Pool) MakeRoomFor(guest int64) {
	if p != nil && guest > p.limit.Load() {
		p.shrink(leastCache)
	}
}

// shrink starts to give back cached pages until at most limit bytes are left. Mounts that have no user go first, and
// then the caches of the others, the largest first. The pages that guests have mapped stay.
func (p *Pool) shrink(limit int64) {
	excess := p.Cached() - limit
	if excess <= 0 {
		return
	}
	mounts := p.list()
	for _, m := range mounts {
		bytes := m.cached()
		if excess > 0 && m.closeIfIdle() {
			excess -= bytes
		}
	}
	mounts = p.list()
	slices.SortFunc(mounts, func(a, b *mount) int { return cmp.Compare(b.cached(), a.cached()) })
	for _, m := range mounts {
		if excess > 0 {
			excess -= m.startEviction()
		}
	}
}

// Close unmounts every template. It comes after the last guest has been closed.
func (p *Pool) Close() error {
	p.mu.Lock()
	mounts := slices.Collect(maps.Values(p.mounts))
	for _, m := range mounts {
		m.closeLocked()
	}
	p.mounts = nil
	p.mu.Unlock()
	for _, m := range mounts {
		<-m.closed
	}
	return nil
}
