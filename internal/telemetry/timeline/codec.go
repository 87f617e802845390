package timeline

import (
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// This is the stored form. Numbers are signed varints. One marked + is stored as the difference from the previous one of its kind.
//
//	timeline: cause(text) entry...
//	entry:    node flags wakes... began+ ended+ afterEpoch+ lastEpoch+ afterSeq+ lastSeq+ head+ checkpoints [lost]
//	node:     its place among those named so far, and if it is new, its name(text)
//	flags:    one byte, from the lowest bit: the tiers that have wakes(4) end(3) rolledBack(1)
//	text:     length bytes
const endShift, rolledBackBit = 4, 0x80

type encoder []byte

func (e *encoder) numbers(ns ...int64) {
	for _, n := range ns {
		*e = binary.AppendVarint(*e, n)
	}
}

func (e *encoder) text(s string) {
	e.numbers(int64(len(s)))
	*e = append(*e, s...)
}

func (l *log) encode() string {
	e := make(encoder, 0, 256)
	e.text(l.cause)
	var nodes []string
	var last entry
	for _, s := range l.entries {
		if i := slices.Index(nodes, s.node); i >= 0 {
			e.numbers(int64(i))
		} else {
			e.numbers(int64(len(nodes)))
			e.text(s.node)
			nodes = append(nodes, s.node)
		}
		flags := len(e)
		e = append(e, byte(s.end)<<endShift)
		for tier, n := range s.wakes {
			if n > 0 {
				e[flags] |= 1 << tier
				e.numbers(int64(n))
			}
		}
		e.numbers(s.began-last.ended, s.ended-s.began, int64(s.afterEpoch-last.lastEpoch), int64(s.lastEpoch-s.afterEpoch),
			int64(s.afterSeq-last.lastSeq), int64(s.lastSeq-s.afterSeq), int64(s.head-last.head), int64(s.checkpoints))
		if s.rolledBack {
			e[flags] |= rolledBackBit
			e.numbers(int64(s.lost))
		}
		last = s
	}
	return string(e)
}

// decoder reads a stored timeline. After malformed input it sets broken, and returns only zeros.
type decoder struct {
	rest   []byte
	broken bool
}

func (d *decoder) take(n int64) []byte {
	if n < 0 || n > int64(len(d.rest)) {
		d.rest = nil
		d.broken = true
		return []byte{0}
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) number() int64 {
	n, size := binary.Varint(d.rest)
	if size <= 0 {
		size = -1
	}
	d.take(int64(size))
	return n
}

func (d *decoder) text() string { return string(d.take(d.number())) }

// decode returns an empty timeline if packed is malformed.
func decode(packed string) log {
	d := decoder{rest: []byte(packed)}
	l := log{cause: d.text(), entries: make([]entry, 0, maxEntries+1)}
	var nodes []string
	for last := (entry{}); len(d.rest) > 0; last = l.entries[len(l.entries)-1] {
		var s entry
		if i := uint64(d.number()); i < uint64(len(nodes)) {
			s.node = nodes[i]
		} else {
			s.node = d.text()
			nodes = append(nodes, s.node)
		}
		flags := d.take(1)[0]
		s.end = End(flags &^ rolledBackBit >> endShift)
		s.rolledBack = flags&rolledBackBit != 0
		for tier := range s.wakes {
			if flags&(1<<tier) != 0 {
				s.wakes[tier] = uint64(d.number())
			}
		}
		s.began = last.ended + d.number()
		s.ended = s.began + d.number()
		s.afterEpoch = last.lastEpoch + actor.Epoch(d.number())
		s.lastEpoch = s.afterEpoch + actor.Epoch(d.number())
		s.afterSeq = last.lastSeq + actor.Seq(d.number())
		s.lastSeq = s.afterSeq + actor.Seq(d.number())
		s.head = last.head + actor.Epoch(d.number())
		s.checkpoints = uint64(d.number())
		if s.rolledBack {
			s.lost = uint64(d.number())
		}
		l.entries = append(l.entries, s)
	}
	if d.broken {
		return log{}
	}
	return l
}
