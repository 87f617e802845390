// Package lending decides which guests of a node share memory, and keeps the sealed files that they borrow it from.
//
// Guests are kin if they have one owner, and began from one checkpoint: a warm template's, a snapshot's, or the one that they
// were forked from. A file is made only once kin have between them loaded, or are about to load, half of what it would hold. So guests
// that use little of what they inherited cost nothing, and nor does one that is alone. The file goes with its last borrower.
//
// Package pager says what a guest does with a loan, and journal/shared-memory.md has the reasons for the rules.
package lending

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/sealed"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

const (
	// leastPages is the least that is worth a file. A sandbox costs about as much by itself.
	leastPages = 32 << 20 / actor.PageSize
	// retryAfter keeps one damaged page from having all the others read again at each wake. It is a judgement.
	retryAfter = time.Minute
)

// Kin names the guests that may share one file.
type Kin struct {
	Owner  string       // Owner is the tenant's id, or empty for the admins.
	Origin actor.PackID // Origin is the pack of the manifest that they began from.
}

// Pool has one node's files. The zero Pool lends nothing until SetLimit.
type Pool struct {
	// Reserve, if set, reports whether the node can spare so many bytes. They count as taken until release.
	Reserve func(bytes int64) (release func(), ok bool)
	Log     *slog.Logger

	bytes, limit atomic.Int64

	mu       sync.Mutex
	families map[Kin]*family
}

// A family is the kin that have a sandbox on the node. Pool.mu guards it.
type family struct {
	members  int
	pages    int       // pages is the size of the file that was last considered. To find one's size takes milliseconds.
	loaded   int       // loaded is the sum of its members'.
	file     *file     // file is nil unless somebody borrows it.
	failedAt time.Time // failedAt is when a file last could not be made.
}

// A file is one sealed file, which may still be in the making.
type file struct {
	inherited *checkpoint.Inherited
	pages     int
	borrowers int // Pool.mu guards borrowers.
	cancel    context.CancelFunc

	done   chan struct{} // The rest is set once done is closed.
	sealed *sealed.File
	err    error
}

// SetLimit bounds the bytes of all files together. Those that exist stay.
func (p *Pool) SetLimit(bytes int64) { p.limit.Store(bytes) }

// Bytes returns the RAM that the files hold, or will once they are complete.
func (p *Pool) Bytes() int64 { return p.bytes.Load() }

// Member is one guest's place in its family. It implements pager.Lender.
type Member struct {
	pool   *Pool
	kin    Kin
	image  *checkpoint.Image
	family *family

	// Only Offer and Leave use these, and they never overlap.
	hasLeft bool
	loaded  int   // loaded counts the inherited pages that it has loaded for lack of a loan.
	file    *file // file is the one that it borrows.
	// inherited is nil until a file is first considered.
	inherited *checkpoint.Inherited
	// isEstranged is set once the guest is known to have inherited too little. It cannot come to have more.
	isEstranged bool
}

// Join adds a guest to its family. It does no I/O.
func (p *Pool) Join(kin Kin, image *checkpoint.Image) *Member {
	p.mu.Lock()
	defer p.mu.Unlock()
	f := p.families[kin]
	if f == nil {
		if p.families == nil {
			p.families = map[Kin]*family{}
		}
		f = new(family)
		p.families[kin] = f
	}
	f.members++
	return &Member{pool: p, kin: kin, image: image, family: f}
}

// Leave follows the closing of the guest's sandbox. It does nothing the second time, or if m is nil.
func (m *Member) Leave() {
	if m == nil {
		return
	}
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.hasLeft {
		return
	}
	m.hasLeft = true
	m.family.loaded -= m.loaded
	m.giveBackLocked()
	m.family.members--
	if m.family.members == 0 {
		delete(p.families, m.kin)
	}
}

// giveBackLocked ends the member's loan, if it has one.
func (m *Member) giveBackLocked() {
	f := m.file
	if f == nil {
		return
	}
	m.file = nil
	f.borrowers--
	if f.borrowers > 0 {
		return
	}
	if m.family.file == f {
		m.family.file = nil
	}
	f.cancel()
	go func() {
		<-f.done
		if f.err == nil {
			f.sealed.Close()
			m.pool.bytes.Add(-f.bytes())
		}
	}()
}

func (f *file) bytes() int64 { return int64(f.pages) * actor.PageSize }

// Offer implements pager.Lender. Whatever goes wrong, the guest only goes without a loan.
func (m *Member) Offer(ctx context.Context, wanted []uint32) *pager.Loan {
	if m.isEstranged || !m.borrowExisting() && !m.considerMaking(ctx, wanted) {
		return nil
	}
	m.inherited = nil
	f := m.file
	same, err := f.inherited.SameMemory(ctx, m.image)
	m.isEstranged = err == nil && 2*same.Len() < leastPages
	if err != nil || m.isEstranged {
		m.pool.mu.Lock()
		defer m.pool.mu.Unlock()
		m.giveBackLocked()
		return nil
	}
	return &pager.Loan{Pages: same.Words(), Await: f.await}
}

// borrowExisting takes the family's file, and reports whether there is one.
func (m *Member) borrowExisting() bool {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return m.borrowLocked()
}

func (m *Member) borrowLocked() bool {
	m.file = m.family.file
	if m.file != nil {
		m.file.borrowers++
	}
	return m.file != nil
}

// considerMaking begins a file of what the member has inherited, if that is worth it, and reports whether the member now borrows one.
func (m *Member) considerMaking(ctx context.Context, wanted []uint32) bool {
	p := m.pool
	p.mu.Lock()
	mayFit := p.bytes.Load()+int64(max(m.family.pages, leastPages))*actor.PageSize <= p.limit.Load()
	mayMake := mayFit && m.family.members > 1 && time.Since(m.family.failedAt) > retryAfter
	p.mu.Unlock()
	if !mayMake || len(wanted) == 0 {
		return false
	}
	if m.inherited == nil {
		var err error
		if m.inherited, err = m.image.InheritedMemory(ctx); err != nil {
			return false
		}
	}
	f := &file{inherited: m.inherited, pages: m.inherited.Pages().Len(), done: make(chan struct{})}
	m.isEstranged = f.pages < leastPages
	if m.isEstranged {
		m.inherited = nil
		return false
	}
	needed := m.inherited.Pages().Among(wanted)
	p.mu.Lock()
	m.family.pages = f.pages
	m.loaded += needed
	m.family.loaded += needed
	isWorthIt := 2*m.family.loaded >= f.pages
	p.mu.Unlock()
	if !isWorthIt {
		return m.borrowExisting()
	}

	// The guest would hold the needed pages anyway, so only the rest takes RAM from others.
	release, hasRoom := func() {}, true
	if p.Reserve != nil && f.pages-needed > leastPages {
		release, hasRoom = p.Reserve(int64(f.pages-needed) * actor.PageSize)
	}
	if hasRoom {
		defer release()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.family.file == nil && hasRoom && p.bytes.Load()+f.bytes() <= p.limit.Load() {
		var making context.Context
		making, f.cancel = context.WithCancel(iopriority.With(context.Background(), iopriority.Prefetch))
		p.bytes.Add(f.bytes())
		m.family.file = f
		go p.fill(making, m.family, f)
	}
	return m.borrowLocked()
}

// fill completes a file. After a failure, the family can begin another later.
func (p *Pool) fill(ctx context.Context, of *family, f *file) {
	defer close(f.done)
	f.sealed, f.err = sealed.Make(f.inherited.End(), func(to io.WriterAt) error {
		return f.inherited.Read(ctx, func(first uint32, data []byte) error {
			_, err := to.WriteAt(data, int64(first)*actor.PageSize)
			return err
		})
	})
	if f.err == nil {
		return
	}
	p.bytes.Add(-f.bytes())
	p.mu.Lock()
	defer p.mu.Unlock()
	if of.file == f { // Otherwise its last borrower has called it off.
		p.Log.Info("could not load the memory that some guests have in common", "error", f.err)
		of.file, of.failedAt = nil, time.Now()
	}
}

func (f *file) await(ctx context.Context) (*sealed.File, error) {
	select {
	case <-f.done:
		return f.sealed, f.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
