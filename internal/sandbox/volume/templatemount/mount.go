package templatemount

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/sandbox/volume"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
)

const (
	// maxHint is how many blocks a new mount reads ahead. 64 MiB is over half of what the benchmark's Python workspace shares.
	maxHint = 64 << 20 / actor.PageSize
	// minEviction is the least that is worth evicting. The guests would only read a smaller cache again.
	minEviction = 16 << 20
)

// mount is one template's image, mounted read-only.
type mount struct {
	pool     *Pool
	template actor.Template
	ctx      context.Context
	cancel   context.CancelFunc

	ready  chan struct{} // ready is closed when the attempt to mount has ended.
	closed chan struct{} // closed is closed once the volume and the image have been closed.
	image  Image         // image is set before volume is.
	volume atomic.Pointer[volume.Volume]

	reads      atomic.Int64 // reads counts the reads in progress.
	evacuation sync.Once
	hinted     atomic.Bool  // hinted is set by the first ReadAhead.
	filling    atomic.Bool  // filling is set during a refill.
	evicting   atomic.Bool  // evicting is set during an eviction.
	mapped     atomic.Int64 // mapped is the bytes that the last eviction had to leave.

	firstMu sync.Mutex
	first   readahead.Order // first has the first maxHint blocks that were read. It is guarded by firstMu.

	// These are guarded by pool.mu.
	handles map[*Handle]bool
	idle    *time.Timer // idle runs while there is no handle.
}

func (p *Pool) startMountLocked(t actor.Template) *mount {
	m := &mount{
		pool:     p,
		template: t,
		ready:    make(chan struct{}),
		closed:   make(chan struct{}),
		handles:  map[*Handle]bool{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	p.mounts[t.Root] = m
	go m.run()
	return m
}

// run mounts the image, and takes it apart again at the end of its life.
func (m *mount) run() {
	defer close(m.closed)
	ready := sync.OnceFunc(func() { close(m.ready) })
	defer ready()
	image, err := m.pool.cfg.Open(m.ctx, m.template)
	if err != nil {
		m.retire(err, true)
		return
	}
	m.image = image
	closeImage := sync.OnceFunc(image.Close)
	defer closeImage()
	context.AfterFunc(m.ctx, closeImage) // That ends any wait for the store.
	v, err := m.pool.cfg.Volumes.AttachReadOnly(device{image, m}, m.template.Disk)
	if err != nil {
		m.retire(err, true)
		return
	}
	defer v.Close()
	v.OnFailure(m.fail)
	v.ReadNeighbours(iopriority.With(m.ctx, iopriority.Prefetch), image)
	m.volume.Store(v)
	ready()
	<-m.ctx.Done()
}

// device holds back a failed read until nobody can see it fail.
type device struct {
	volume.Device
	mount *mount
}

func (d device) ReadAt(p []byte, off int64) error {
	d.mount.reads.Add(1)
	defer d.mount.reads.Add(-1)
	d.mount.noteRead(off, len(p))
	err := d.Device.ReadAt(p, off)
	if err != nil {
		d.mount.evacuation.Do(func() {
			d.mount.evacuate(fmt.Errorf("read %d bytes of the template at %d: %w", len(p), off, err))
		})
	}
	return err
}

func (m *mount) noteRead(off int64, size int) {
	m.firstMu.Lock()
	defer m.firstMu.Unlock()
	for i := range min(size/actor.PageSize, maxHint-len(m.first)) {
		m.first = append(m.first, uint32(off/actor.PageSize)+uint32(i))
	}
}

// firstReads returns the first blocks that were read. The caller may keep the list, since it is only ever appended to.
func (m *mount) firstReads() readahead.Order {
	m.firstMu.Lock()
	defer m.firstMu.Unlock()
	return m.first
}

// readAhead waits for the mount, and starts to read some blocks. It ignores errors, since a real read will meet them
// again.
func (m *mount) readAhead(blocks readahead.Order) {
	<-m.ready
	v := m.volume.Load()
	if v == nil {
		return
	}
	if len(blocks) == 0 {
		blocks = m.image.Latest()
	}
	if len(blocks) > 0 {
		_ = v.ReadInOrder(iopriority.With(m.ctx, iopriority.Prefetch), m.image, blocks[:min(len(blocks), maxHint)])
	}
}

// evacuate tells every guest to leave the mount, and returns when none uses it any more.
func (m *mount) evacuate(cause error) {
	var leaving sync.WaitGroup
	for handle, user := range m.retire(cause, true) {
		leaving.Go(func() {
			user.LeaveTemplate(cause)
			handle.Release()
		})
	}
	leaving.Wait()
}

// fail kills the mount's guests. It is for a failure that the kernel has heard of already, which is the death of the
// volume server.
func (m *mount) fail(cause error) {
	for _, user := range m.retire(cause, false) {
		user.FailIO(cause)
	}
}

// retire lets no more guests use the mount, and returns those that do. If the template is to blame, it is not mounted again for a while.
func (m *mount) retire(cause error, templateAtFault bool) map[*Handle]User {
	p := m.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if m.currentLocked() {
		p.cfg.Log.Warn("actors stop sharing a template's files", "template", m.template.Name, "error", cause)
		delete(p.mounts, m.template.Root)
		if templateAtFault {
			p.failed.Add(m.template.Root, time.Now())
		}
	}
	if len(m.handles) == 0 {
		m.closeLocked()
	}
	users := map[*Handle]User{}
	for h := range m.handles {
		if h.user != nil {
			users[h] = h.user
		}
	}
	return users
}

// currentLocked reports whether the mount is the one that new guests of its template get.
func (m *mount) currentLocked() bool { return m.pool.mounts[m.template.Root] == m }

// closeLocked ends the mount. It does not wait for the unmount.
func (m *mount) closeLocked() {
	if m.currentLocked() {
		delete(m.pool.mounts, m.template.Root)
	}
	m.idle = nil
	m.cancel()
}

func (m *mount) closeIfIdle() bool {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if len(m.handles) > 0 {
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

// refill starts to read again what the kernel has evicted. It does nothing if an earlier call is still at work.
func (m *mount) refill(v *volume.Volume) {
	if !m.filling.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer m.filling.Store(false)
		_ = v.RefillCache(iopriority.With(m.ctx, iopriority.Prefetch), m.image) // A real read will meet the error again.
	}()
}

// startEviction starts to evict the mount's cache, if that is worth it. It returns about how many bytes will be freed.
func (m *mount) startEviction() int64 {
	freed := m.cached() - m.mapped.Load()
	if freed < minEviction {
		return 0
	}
	if m.evicting.CompareAndSwap(false, true) {
		go func() {
			defer m.evicting.Store(false)
			if v := m.volume.Load(); v.EvictCache(m.ctx, m.image) == nil {
				m.mapped.Store(v.Cached())
			}
		}()
	}
	return freed
}
