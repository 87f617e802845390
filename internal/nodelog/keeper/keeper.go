// Package keeper keeps copies of nodes' logs. Every store server has a keeper, and so has every registry member, where it is called
// an anchor. Package nodelog calls them.
//
// A keeper has all its logs in RAM, and answers checks and seals from there. One goroutine writes what has changed to the disk,
// for all logs at once, and then acknowledges it. The disk is read only at the start.
//
// This package is linked into the store server's program, so it imports only the standard library and package wire.
package keeper

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

const (
	// maxHeld bounds the bytes of all logs. It is a minute's entries at 30,000 requests a second.
	maxHeld = 256 << 20
	// logOverhead is what a log counts for besides its bytes, so that empty ones are bounded too.
	logOverhead = 512
	// defaultIdleAfter is far longer than a node takes to put a new log in the registry.
	defaultIdleAfter = time.Minute
)

var (
	errFull   = errors.New("it holds as many logs as it may")
	errSealed = errors.New("the log is sealed")
)

// Config describes a keeper.
type Config struct {
	Name   string // Name is that of its store server or member.
	Anchor bool
	Dir    string // Dir is a folder of its own.
	// Shared is set if the host cannot keep a second keeper out of Dir. One that starts then seals all logs of the one before.
	Shared bool
	Log    *slog.Logger
	// IdleAfter is how long a log must have had no writer to be listed for a sweep. It is a minute by default.
	IdleAfter time.Duration
}

// Keeper is one keeper.
type Keeper struct {
	cfg     Config
	disk    *disk // Only flush uses disk.
	claim   claim
	changed chan struct{}
	tasks   sync.WaitGroup

	mu      sync.Mutex
	logs    map[wire.Name]*logCopy
	held    int         // held is what logs count for against maxHeld.
	dirty   []*logCopy  // dirty have something that the next batch must write.
	freed   []wire.Name // freed are gone from logs, and not yet from the disk.
	closers map[io.Closer]struct{}
	closed  bool
}

// A logCopy is this keeper's copy of one log. Keeper.mu guards it.
type logCopy struct {
	name wire.Name
	data []byte // Bytes that are in data never change, so a slice of it may be read without the lock.
	// synced is how much of data is on the disk, or -1 if not even the log's name is.
	synced int
	dirty  bool
	opened chan error // opened gets the result of the first sync. It is nil if the log was read from the disk.
	// writer is the connection that opened the log. It is nil once the log is sealed.
	writer    Conn
	idleSince time.Time
}

// Start reads what is in cfg.Dir, all of which is sealed. A disk that is full or broken does not keep its host from starting:
// the keeper then opens no log until it can write, and knows none that it cannot read.
func Start(cfg Config) *Keeper {
	if cfg.IdleAfter == 0 {
		cfg.IdleAfter = defaultIdleAfter
	}
	k := &Keeper{
		cfg:     cfg,
		disk:    &disk{dir: cfg.Dir},
		changed: make(chan struct{}, 1),
		logs:    map[wire.Name]*logCopy{},
		closers: map[io.Closer]struct{}{},
	}
	stored, err := k.load()
	if err != nil {
		cfg.Log.Error("this keeper has forgotten the nodes' logs that it had", "dir", cfg.Dir, "error", err)
	}
	if err := k.disk.grow(minFileSize); err != nil {
		cfg.Log.Warn("cannot set room aside for the nodes' logs", "error", err)
	}
	for name, data := range stored {
		k.logs[name] = &logCopy{name: name, data: data, synced: len(data), idleSince: time.Now()}
		k.held += logOverhead + len(data)
	}
	k.tasks.Go(func() {
		for range k.changed {
			k.flush()
		}
	})
	return k
}

func (k *Keeper) load() (stored map[wire.Name][]byte, err error) {
	if k.cfg.Shared {
		if k.claim, err = takeOver(k.cfg.Dir); err != nil {
			return nil, err
		}
	}
	return k.disk.load()
}

// Close ends all connections and listeners. It writes nothing, so to the disk it is the same as a crash.
func (k *Keeper) Close() {
	k.mu.Lock()
	if !k.closed {
		k.closed = true
		close(k.changed)
	}
	for c := range k.closers {
		c.Close()
	}
	k.mu.Unlock()
	k.tasks.Wait()
	k.disk.close()
}

// Logs returns how many logs the keeper has.
func (k *Keeper) Logs() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.logs)
}

// open makes an empty log, and waits until the disk has it.
func (k *Keeper) open(name wire.Name, writer Conn) (*logCopy, error) {
	c := &logCopy{name: name, synced: -1, opened: make(chan error, 1), writer: writer}
	if err := k.add(c); err != nil {
		return nil, err
	}
	return c, <-c.opened
}

func (k *Keeper) add(c *logCopy) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.closed:
		return net.ErrClosed
	case k.logs[c.name] != nil:
		return errors.New("the log has been opened before")
	case k.held+logOverhead > maxHeld:
		return errFull
	}
	k.logs[c.name] = c
	k.held += logOverhead
	k.markLocked(c)
	return nil
}

// update takes in an append or a check, and fails unless the log is open.
func (k *Keeper) update(c *logCopy, data []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.closed:
		return net.ErrClosed
	case c.writer == nil:
		return errSealed
	case len(data) == 0:
		return nil
	case k.held+len(data) > maxHeld || len(c.data)+len(data) > wire.MaxLength:
		return errFull
	}
	c.data = append(c.data, data...)
	k.held += len(data)
	k.markLocked(c)
	return nil
}

func (k *Keeper) markLocked(c *logCopy) {
	if !c.dirty {
		c.dirty = true
		k.dirty = append(k.dirty, c)
	}
	select {
	case k.changed <- struct{}{}:
	default:
	}
}

// seal seals a log, and returns its bytes. They include those that are being synced, which may yet be acknowledged.
func (k *Keeper) seal(name wire.Name) (data []byte, _ wire.Reply) {
	k.mu.Lock()
	c := k.logs[name]
	if c == nil {
		k.mu.Unlock()
		return nil, wire.Reply{}
	}
	data = c.data
	writer := c.sealLocked()
	k.mu.Unlock()
	if writer != nil {
		_ = wire.WriteStatus(writer, wire.Status{Kind: wire.Sealed}) // A writer that misses this fails at its next update.
	}
	return data, wire.Reply{Known: true, Lasted: c.opened != nil}
}

// peek returns what seal would, and changes nothing.
func (k *Keeper) peek(name wire.Name) (data []byte, _ wire.Reply) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.logs[name]
	if c == nil {
		return nil, wire.Reply{}
	}
	return c.data, wire.Reply{Known: true, Lasted: c.opened != nil}
}

// sealLocked returns the connection that was writing the log, if there was one.
func (c *logCopy) sealLocked() Conn {
	writer := c.writer
	if writer != nil {
		c.writer = nil
		c.idleSince = time.Now()
	}
	return writer
}

// free forgets a log. The disk learns of that with the next batch. If a crash comes first, a sweep frees the log again.
func (k *Keeper) free(name wire.Name) {
	k.seal(name)
	k.mu.Lock()
	defer k.mu.Unlock()
	if c := k.logs[name]; c != nil {
		k.removeLocked(c)
		k.freed = append(k.freed, name)
	}
}

func (k *Keeper) removeLocked(c *logCopy) {
	delete(k.logs, c.name)
	k.held -= logOverhead + len(c.data)
}

// listIdle returns the logs that have neither had a writer nor been listed for a while.
func (k *Keeper) listIdle() []wire.Name {
	k.mu.Lock()
	defer k.mu.Unlock()
	var idle []wire.Name
	for name, c := range k.logs {
		if c.writer == nil && time.Since(c.idleSince) >= k.cfg.IdleAfter {
			c.idleSince = time.Now()
			idle = append(idle, name)
		}
	}
	return idle
}
