package keeper

import (
	"slices"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// A batch is what one write puts on the disk.
type batch struct {
	records  []record
	snapshot bool // snapshot is set if the records have all logs in full.
	owed     []acknowledgement
}

// An acknowledgement is due to a writer once its batch is synced.
type acknowledgement struct {
	copy   *logCopy
	writer Conn
	length int
}

// flush writes and acknowledges all that has changed.
func (k *Keeper) flush() {
	b := k.nextBatch()
	if len(b.owed) == 0 {
		return
	}
	if err := k.write(b); err != nil {
		k.cfg.Log.Warn("cannot write nodes' logs, so their nodes will take other keepers", "error", err)
		k.abandon(b, err)
		return
	}
	k.mu.Lock()
	for _, ack := range b.owed {
		if ack.copy.synced < 0 {
			ack.copy.opened <- nil
		}
		ack.copy.synced = ack.length
	}
	k.mu.Unlock()
	for _, ack := range b.owed {
		if ack.writer != nil && ack.length > 0 {
			// This does not block, since a writer sends no append until it has read the answer to its last.
			// The connection's own goroutine sees any error too.
			_ = wire.WriteStatus(ack.writer, wire.Status{Kind: wire.Synced, Value: uint64(ack.length)})
		}
	}
}

func (k *Keeper) write(b batch) error {
	if !k.claim.holds() {
		return errTakenOver
	}
	write := k.disk.append
	if b.snapshot {
		write = k.disk.replace
	}
	if err := write(b.records); err != nil {
		return err
	}
	if !k.claim.holds() { // The next keeper may have read the files before this write.
		return errTakenOver
	}
	return nil
}

func (k *Keeper) nextBatch() (b batch) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.dirty) == 0 {
		return b
	}
	for _, name := range k.freed {
		b.records = append(b.records, record{name: name, freed: true})
	}
	for _, c := range k.dirty {
		c.dirty = false
		b.owed = append(b.owed, acknowledgement{copy: c, writer: c.writer, length: len(c.data)})
		if k.logs[c.name] == c {
			b.records = append(b.records, record{name: c.name, data: c.data[max(c.synced, 0):]})
		}
	}
	k.freed = nil
	k.dirty = nil
	if !k.disk.fits(b.records) {
		b.snapshot = true
		b.records = nil
		for name, c := range k.logs {
			b.records = append(b.records, record{name: name, data: c.data})
		}
	}
	return b
}

// abandon ends the copies that a failed write was for. Each keeps what it had acknowledged.
func (k *Keeper) abandon(b batch, reason error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, ack := range b.owed {
		c := ack.copy
		writer := c.sealLocked()
		if c.synced < 0 {
			c.opened <- reason
		} else if writer != nil {
			writer.NetConn().Close()
		}
		switch {
		case k.logs[c.name] != c:
		case c.synced < 0:
			k.removeLocked(c)
		default:
			k.held -= len(c.data) - c.synced
			c.data = slices.Clip(c.data[:c.synced])
		}
	}
}
