package timeline

import (
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Numbers are signed varints. Those with a + are stored as their rise over the last of their kind.
//
//	timeline: cause(text) stay...
//	stay:     node flags wakes... began+ ended+ afterEpoch+ lastEpoch+ afterSeq+ lastSeq+ head+ checkpoints [lost]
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
	var last stay
	for _, s := range l.stays {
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

// decoder gives zeros once it is broken.
type decoder struct {
	rest   []byte
	broken bool
}

func (d *decoder) take(n int64) []byte {
	if n < 0 || n > int64(len(d.rest)) {
		d.rest, d.broken = nil, true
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

func decode(packed string) log {
	d := decoder{rest: []byte(packed)}
	l := log{cause: d.text(), stays: make([]stay, 0, maxStays+1)}
	var nodes []string
	for last := (stay{}); len(d.rest) > 0; last = l.stays[len(l.stays)-1] {
		var s stay
		if i := uint64(d.number()); i < uint64(len(nodes)) {
			s.node = nodes[i]
		} else {
			s.node = d.text()
			nodes = append(nodes, s.node)
		}
		flags := d.take(1)[0]
		s.end, s.rolledBack = End(flags&^rolledBackBit>>endShift), flags&rolledBackBit != 0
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
		s.head, s.checkpoints = last.head+actor.Epoch(d.number()), uint64(d.number())
		if s.rolledBack {
			s.lost = uint64(d.number())
		}
		l.stays = append(l.stays, s)
	}
	if d.broken {
		return log{}
	}
	return l
}
