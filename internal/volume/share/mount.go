package share

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/priority"
	"github.com/torpor-dev/torpor/internal/volume"
)

const (
	// maxGuess is how many blocks a new mount reads ahead: 64 MiB, which holds the parts of node, git and Python that a request uses.
	maxGuess = 64 << 20 / actor.PageSize
	// leastEviction is the least that is worth evicting. The guests would only read a smaller cache again.
	leastEviction = 16 << 20
)

// mount is one template's image, mounted read-only.
type mount struct {
	pool     *Pool
	template actor.Template
	life     context.Context
	end      context.CancelFunc

	ready  chan struct{} // closed when the attempt to mount has ended
	closed chan struct{} // closed when the volume and the image are
	image  Image         // set before volume is
	volume atomic.Pointer[volume.Volume]

	reads      atomic.Int64 // in progress
	evacuation sync.Once
	filling    atomic.Bool
	evicting   atomic.Bool
	mapped     atomic.Int64 // the bytes that the last eviction had to leave

	shares map[*Share]bool // guarded by pool.mu
	idle   *time.Timer     // guarded by pool.mu. It runs while there is no share.
}

func (p *Pool) startMountLocked(t actor.Template) *mount {
	m := &mount{pool: p, template: t, ready: make(chan struct{}), closed: make(chan struct{}), shares: map[*Share]bool{}}
	m.life, m.end = context.WithCancel(context.Background())
	p.mounts[t.Root] = m
	guess, _ := p.used.Get(t.Root)
	go m.run(guess)
	return m
}

// run mounts the image, and takes it apart again at the end of its life.
func (m *mount) run(guess []uint32) {
	defer close(m.closed)
	ready := sync.OnceFunc(func() { close(m.ready) })
	defer ready()
	image, err := m.pool.cfg.Open(m.life, m.template)
	if err != nil {
		m.retire(err, true)
		return
	}
	m.image = image
	closeImage := sync.OnceFunc(image.Close)
	defer closeImage()
	context.AfterFunc(m.life, closeImage) // which ends a wait for the store
	v, err := m.pool.cfg.Volumes.AttachReadOnly(device{image, m}, m.template.Disk)
	if err != nil {
		m.retire(err, true)
		return
	}
	defer v.Close()
	v.OnFailure(m.fail)
	v.ReadFoldersAhead(priority.With(m.life, priority.Prefetch), image)
	m.volume.Store(v)
	ready()

	if guess == nil {
		guess = image.Latest()
	}
	m.fill(guess[:min(len(guess), maxGuess)]) // the inode tables come first
	<-m.life.Done()
}

// device holds back a failed read until nobody can see it fail.
type device struct {
	volume.Device
	mount *mount
}

func (d device) ReadAt(p []byte, off int64) error {
	d.mount.reads.Add(1)
	defer d.mount.reads.Add(-1)
	err := d.Device.ReadAt(p, off)
	if err != nil {
		d.mount.evacuation.Do(func() { d.mount.evacuate(fmt.Errorf("read %d bytes of the template at %d: %w", len(p), off, err)) })
	}
	return err
}

// evacuate returns when no guest uses the mount any more.
func (m *mount) evacuate(cause error) {
	var leaving sync.WaitGroup
	for share, user := range m.retire(cause, true) {
		leaving.Go(func() {
			user.LeaveTemplate(cause)
			share.Release()
		})
	}
	leaving.Wait()
}

// fail is for a failure that the kernel has heard of already, which is the death of the volume server.
func (m *mount) fail(cause error) {
	for _, user := range m.retire(cause, false) {
		user.FailIO(cause)
	}
}

// retire lets no more guests use the mount, and returns those that do. If the template is to blame, it is not mounted again for a while.
func (m *mount) retire(cause error, blame bool) map[*Share]User {
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.currentLocked() {
		p.cfg.Log.Warn("actors stop sharing a template's files", "template", m.template.Name, "error", cause)
		delete(p.mounts, m.template.Root)
		if blame {
			p.failed.Add(m.template.Root, time.Now())
		}
	}
	if len(m.shares) == 0 {
		m.closeLocked()
	}
	users := map[*Share]User{}
	for s := range m.shares {
		if s.user != nil {
			users[s] = s.user
		}
	}
	return users
}

// currentLocked reports whether the mount is the one that new guests of its template get.
func (m *mount) currentLocked() bool { return m.pool.mounts[m.template.Root] == m }

// closeLocked does not wait for the unmount.
func (m *mount) closeLocked() {
	if m.currentLocked() {
		delete(m.pool.mounts, m.template.Root)
		if v := m.volume.Load(); v != nil {
			blocks := v.CachedBlocks()
			m.pool.used.Add(m.template.Root, slices.Clone(blocks[:min(len(blocks), maxGuess)]))
		}
	}
	m.idle = nil
	m.end()
}

func (m *mount) closeIfIdle() bool {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if len(m.shares) > 0 {
		return false
	}
	m.closeLocked()
	return true
}

func (m *mount) cached() int64 {
	if v := m.volume.Load(); v != nil {
		return v.Cached()
	}
	return 0
}

// fill starts to read the sorted blocks, unless an earlier call is still at work.
func (m *mount) fill(blocks []uint32) {
	if len(blocks) == 0 || !m.filling.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer m.filling.Store(false)
		_ = m.volume.Load().FillCache(priority.With(m.life, priority.Prefetch), m.image, blocks) // a real read will meet the error again
	}()
}

// startEviction returns about how many bytes will be freed.
func (m *mount) startEviction() int64 {
	freed := m.cached() - m.mapped.Load()
	if freed < leastEviction {
		return 0
	}
	if m.evicting.CompareAndSwap(false, true) {
		go func() {
			defer m.evicting.Store(false)
			if v := m.volume.Load(); v.EvictCache(m.life, m.image) == nil {
				m.mapped.Store(v.Cached())
			}
		}()
	}
	return freed
}
