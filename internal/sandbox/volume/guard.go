package volume

import (
	"fmt"
	"os"
	"sync"
)

// guard stands between the kernel and a Device. It holds writes back for a
// cut, and after the first failure it lets nothing more through.
type guard struct {
	dev  Device
	size int64

	failOnce sync.Once

	mu        sync.Mutex  // mu guards all that follows.
	changed   sync.Cond   // changed is signalled when a hold or a write ends, or err is set.
	holds     int         // holds counts the callers that are keeping writes back.
	writes    int         // writes counts the writes and discards in progress.
	err       error       // err is the first failure, or os.ErrClosed.
	onFailure func(error) // onFailure is the function that Volume.OnFailure was given.
}

func newGuard(dev Device, size int64) *guard {
	g := &guard{dev: dev, size: size}
	g.changed.L = &g.mu
	return g
}

func (g *guard) ReadAt(p []byte, off int64) error {
	return g.do("read", off, int64(len(p)), func() error { return g.dev.ReadAt(p, off) })
}

func (g *guard) WriteAt(p []byte, off int64) error {
	defer g.beginWrite()()
	return g.do("write", off, int64(len(p)), func() error { return g.dev.WriteAt(p, off) })
}

func (g *guard) Discard(off, n int64) error {
	defer g.beginWrite()()
	return g.do("discard", off, n, func() error { return g.dev.Discard(off, n) })
}

// do makes one call to the device, unless the guard has failed or the range is invalid. Any error fails the guard.
func (g *guard) do(verb string, off, n int64, call func() error) error {
	err := g.failure()
	valid := off%blockSize == 0 && n%blockSize == 0 && n <= g.size-off
	if err == nil && !valid {
		err = os.ErrInvalid
	}
	if err == nil {
		err = call()
	}
	if err != nil {
		g.fail(fmt.Errorf("%s %d bytes of the volume at %d: %w", verb, n, off, err))
	}
	return err
}

// fail records the first failure, and calls onFailure. It returns only once onFailure has, whichever caller ran that.
func (g *guard) fail(cause error) {
	g.failOnce.Do(func() {
		g.mu.Lock()
		first := g.err == nil
		fn := g.onFailure
		if first {
			g.err = cause
			g.changed.Broadcast()
		}
		g.mu.Unlock()
		if first && fn != nil {
			fn(cause)
		}
	})
}

func (g *guard) failure() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.err
}

func (g *guard) setOnFailure(fn func(error)) {
	g.mu.Lock()
	g.onFailure = fn
	err := g.err
	g.mu.Unlock()
	if err != nil && err != os.ErrClosed {
		fn(err)
	}
}

// beginWrite waits until writes are not held, and counts one as in progress until end is called.
func (g *guard) beginWrite() (end func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.holds > 0 && g.err == nil {
		g.changed.Wait()
	}
	g.writes++
	return func() { g.add(&g.writes, -1) }
}

// hold waits for the writes in progress, and keeps new ones waiting until release.
func (g *guard) hold() (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds++
	for g.writes > 0 {
		g.changed.Wait()
	}
	return sync.OnceFunc(func() { g.add(&g.holds, -1) })
}

func (g *guard) add(count *int, n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	*count += n
	g.changed.Broadcast()
}

// close lets no new call through. An error after it does not count as a failure.
func (g *guard) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err == nil {
		g.err = os.ErrClosed
	}
	g.changed.Broadcast()
}
