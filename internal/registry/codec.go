package registry

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// There are millions of records, entries and notes, so they are packed. Numbers are uvarints, and a
// text is its length and its bytes. The other values are few, and are JSON.
//
//	record:  format stamp[8] uid[16] template fence holder boot lastNode epoch seq
//	         headEpoch root unsaved settled rollbacks ranges, and then each of these parts that is not zero, after its tag:
//	  1      lostPages exits unasked at cause unrestorable
//	  2      timeline
//	  3      origin (0, or 1 lent(pack))
//	  4      headBuild
//	  5      lastReboot command(texts)
//	  6      memory disk cpus(IEEE 754 bits) (0, or 1 allowEgress(texts))
//	texts:   count text...
//	origin:  source[16] checkpoint rollbacks pin(pack)
//	lost:    format ranges
//	ranges:  count (first last)...
//	entry:   format key[16] print origin seq epoch undone
//	garbage: format owner[16] count pack... orphans(pack) deleted(root) [lent(pack) unpin(pack)]
//	packs:   format count (first(pack) length)..., where a run's own owner is that of the run before
//	root:    0, or 1 pack offset length sum[16]
//	pack:    0 for the owner's own or 1 owner[16], then fence n
const format = 1

// These are the tags of a record's optional parts.
const (
	tagExits = iota + 1
	tagTimeline
	tagOrigin
	tagBuild
	tagReboot
	tagLimits
	tagCommit
)

// stamp identifies the step that wrote a record.
type stamp [8]byte

type encoder []byte

func (e *encoder) bytes(b []byte) { *e = append(*e, b...) }

func (e *encoder) numbers(ns ...uint64) {
	for _, n := range ns {
		*e = binary.AppendUvarint(*e, n)
	}
}

func (e *encoder) text(s string) {
	e.numbers(uint64(len(s)))
	*e = append(*e, s...)
}

func (e *encoder) texts(list []string) {
	e.numbers(uint64(len(list)))
	for _, s := range list {
		e.text(s)
	}
}

func (e *encoder) flag(set bool) bool {
	if set {
		e.numbers(1)
	} else {
		e.numbers(0)
	}
	return set
}

func (e *encoder) pack(owner actor.UID, p actor.PackID) {
	if e.flag(p.Owner != owner) {
		e.bytes(p.Owner[:])
	}
	e.numbers(uint64(p.Fence), uint64(p.N))
}

func (e *encoder) root(owner actor.UID, r actor.Root) {
	if e.flag(!r.IsZero()) {
		e.pack(owner, r.Pack)
		e.numbers(uint64(r.Offset), uint64(r.Length))
		e.bytes(r.Sum[:])
	}
}

func (e *encoder) ranges(rs []actor.SeqRange) {
	e.numbers(uint64(len(rs)))
	for _, r := range rs {
		e.numbers(uint64(r.First), uint64(r.Last))
	}
}

// decoder gives zeros once it is broken.
type decoder struct {
	rest   []byte
	broken bool
}

func newDecoder(kv *mvccpb.KeyValue) *decoder {
	d := &decoder{rest: kv.Value}
	if d.number() != format {
		d.fail()
	}
	return d
}

func (d *decoder) fail() { d.rest, d.broken = nil, true }

func (d *decoder) finish(kv *mvccpb.KeyValue) error {
	if d.broken || len(d.rest) > 0 {
		return fmt.Errorf("the registry's key %q is damaged, or is from a newer Torpor", kv.Key)
	}
	return nil
}

func (d *decoder) bytes(into []byte) {
	if len(d.rest) < len(into) {
		d.fail()
	}
	d.rest = d.rest[copy(into, d.rest):]
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

// count reads the number of things that follow, of a byte or more each.
func (d *decoder) count() int {
	if n := d.number(); n <= uint64(len(d.rest)) {
		return int(n)
	}
	d.fail()
	return 0
}

func (d *decoder) text() string {
	b := make([]byte, d.count())
	d.bytes(b)
	return string(b)
}

func (d *decoder) texts() (list []string) {
	for range d.count() {
		list = append(list, d.text())
	}
	return list
}

func (d *decoder) flag() bool { return d.number() != 0 }

func (d *decoder) pack(owner actor.UID) actor.PackID {
	if d.flag() {
		d.bytes(owner[:])
	}
	return actor.PackID{Owner: owner, Fence: actor.Fence(d.number()), N: uint32(d.number())}
}

func (d *decoder) root(owner actor.UID) (r actor.Root) {
	if d.flag() {
		r = actor.Root{Pack: d.pack(owner), Offset: uint32(d.number()), Length: uint32(d.number())}
		d.bytes(r.Sum[:])
	}
	return r
}

func (d *decoder) ranges() (rs []actor.SeqRange) {
	for range d.count() {
		rs = append(rs, actor.SeqRange{First: actor.Seq(d.number()), Last: actor.Seq(d.number())})
	}
	return rs
}

func encodeRecord(r actor.Record, s stamp) []byte {
	e := encoder{format}
	e.bytes(s[:])
	e.bytes(r.UID[:])
	e.text(r.Template)
	e.numbers(uint64(r.Fence))
	e.text(r.Holder.Node)
	e.numbers(r.Holder.Boot)
	e.text(r.LastNode)
	e.numbers(uint64(r.Epoch), uint64(r.Seq), uint64(r.Head.Epoch))
	e.root(r.UID, r.Head.Root)
	e.flag(r.Unsaved)
	e.numbers(uint64(r.Settled), r.Rollbacks)
	e.ranges(r.Lost)
	if r.LostPages > 0 || r.Exits != (actor.Exits{}) {
		e.numbers(tagExits, r.LostPages, r.Exits.Count, r.Exits.Unasked, uint64(r.Exits.At))
		e.text(r.Exits.Cause)
		e.flag(r.Exits.Unrestorable)
	}
	if r.Timeline != "" {
		e.numbers(tagTimeline)
		e.text(r.Timeline)
	}
	if r.Origin != (actor.Origin{}) || r.Lent != (actor.PackID{}) {
		e.numbers(tagOrigin)
		e.bytes(r.Origin.Source[:])
		e.numbers(uint64(r.Origin.Checkpoint), r.Origin.Rollbacks)
		e.pack(r.Origin.Source, r.Origin.Pin)
		if e.flag(r.Lent != actor.PackID{}) {
			e.pack(r.UID, r.Lent)
		}
	}
	if r.CommitRevision != 0 || r.PreviousCheckpoint != 0 {
		e.numbers(tagCommit, uint64(r.CommitRevision), uint64(r.PreviousCheckpoint))
	}
	if r.Head.Build != "" {
		e.numbers(tagBuild)
		e.text(r.Head.Build)
	}
	if r.LastReboot != 0 || len(r.Command) > 0 {
		e.numbers(tagReboot, r.LastReboot)
		e.texts(r.Command)
	}
	if !r.Limits.IsZero() {
		e.numbers(tagLimits, uint64(r.Limits.Memory), uint64(r.Limits.Disk), math.Float64bits(r.Limits.CPUs))
		if e.flag(r.Limits.SetsEgress) {
			e.texts(r.Limits.AllowEgress)
		}
	}
	return e
}

func decodeRecord(kv *mvccpb.KeyValue) (actor.Record, error) {
	r := actor.Record{ID: actor.ID(kv.Key[len(recordPrefix):])}
	d := newDecoder(kv)
	d.bytes(new(stamp)[:])
	d.bytes(r.UID[:])
	r.Template, r.Fence = d.text(), actor.Fence(d.number())
	r.Holder, r.LastNode = actor.Holder{Node: d.text(), Boot: d.number()}, d.text()
	r.Epoch, r.Seq = actor.Epoch(d.number()), actor.Seq(d.number())
	r.Head = actor.Head{Epoch: actor.Epoch(d.number()), Root: d.root(r.UID)}
	r.Unsaved, r.Settled, r.Rollbacks = d.flag(), actor.Seq(d.number()), d.number()
	r.Lost = d.ranges()
	for len(d.rest) > 0 {
		d.recordPart(&r)
	}
	return storedAt(r, kv.ModRevision), d.finish(kv)
}

// storedAt fills in the fields that a record gets from the revision of the write that stored it.
func storedAt(r actor.Record, revision int64) actor.Record {
	r.Revision = revision
	if r.CommitRevision == 0 && r.Head.Epoch != 0 {
		r.CommitRevision = revision
	}
	return r
}

// recordPart reads one of a record's optional parts.
func (d *decoder) recordPart(r *actor.Record) {
	switch d.number() {
	case tagExits:
		r.LostPages = d.number()
		r.Exits = actor.Exits{Count: d.number(), Unasked: d.number(), At: int64(d.number()), Cause: d.text(), Unrestorable: d.flag()}
	case tagTimeline:
		r.Timeline = d.text()
	case tagOrigin:
		d.bytes(r.Origin.Source[:])
		r.Origin.Checkpoint = actor.Epoch(d.number())
		r.Origin.Rollbacks = d.number()
		r.Origin.Pin = d.pack(r.Origin.Source)
		if d.flag() {
			r.Lent = d.pack(r.UID)
		}
	case tagCommit:
		r.CommitRevision = int64(d.number())
		r.PreviousCheckpoint = actor.Epoch(d.number())
	case tagBuild:
		r.Head.Build = d.text()
	case tagReboot:
		r.LastReboot = d.number()
		r.Command = d.texts()
	case tagLimits:
		r.Limits = actor.Limits{Memory: int64(d.number()), Disk: int64(d.number()), CPUs: math.Float64frombits(d.number())}
		if d.flag() {
			r.Limits.AllowEgress, r.Limits.SetsEgress = d.texts(), true
		}
	default:
		d.fail()
	}
}

func encodeLost(page []actor.SeqRange) []byte {
	e := encoder{format}
	e.ranges(page)
	return e
}

func decodeLost(kv *mvccpb.KeyValue) ([]actor.SeqRange, error) {
	d := newDecoder(kv)
	page := d.ranges()
	return page, d.finish(kv)
}

func encodeEntry(entry actor.Entry) []byte {
	e := encoder{format}
	e.bytes(entry.Key[:])
	e.numbers(entry.Print, entry.Origin, uint64(entry.Seq), uint64(entry.Epoch))
	e.flag(entry.Undone)
	return e
}

func decodeEntry(kv *mvccpb.KeyValue) (e actor.Entry, err error) {
	d := newDecoder(kv)
	d.bytes(e.Key[:])
	e.Print, e.Origin, e.Seq, e.Epoch, e.Undone = d.number(), d.number(), actor.Seq(d.number()), actor.Epoch(d.number()), d.flag()
	return e, d.finish(kv)
}

func encodeGarbage(g actor.Garbage) []byte {
	e := encoder{format}
	e.bytes(g.Owner[:])
	e.numbers(uint64(len(g.Packs)))
	for _, p := range g.Packs {
		e.pack(g.Owner, p)
	}
	e.pack(g.Owner, g.Orphans)
	e.root(g.Owner, g.Deleted)
	if g.Lent != (actor.PackID{}) || g.Unpin != (actor.PackID{}) {
		e.pack(g.Owner, g.Lent)
		e.pack(g.Owner, g.Unpin)
	}
	return e
}

func decodeGarbage(kv *mvccpb.KeyValue) (g actor.Garbage, err error) {
	d := newDecoder(kv)
	d.bytes(g.Owner[:])
	for range d.count() {
		g.Packs = append(g.Packs, d.pack(g.Owner))
	}
	g.Orphans, g.Deleted = d.pack(g.Owner), d.root(g.Owner)
	if len(d.rest) > 0 {
		g.Lent, g.Unpin = d.pack(g.Owner), d.pack(g.Owner)
	}
	return g, d.finish(kv)
}

func encodePacks(sorted []actor.PackID) []byte {
	var starts []int
	for i, p := range sorted {
		if p.N--; i == 0 || sorted[i-1] != p {
			starts = append(starts, i)
		}
	}
	e := encoder{format}
	e.numbers(uint64(len(starts)))
	var owner actor.UID
	for i, end := range append(starts, len(sorted))[1:] {
		first := sorted[starts[i]]
		e.pack(owner, first)
		e.numbers(uint64(end - starts[i]))
		owner = first.Owner
	}
	return e
}

func decodePacks(kv *mvccpb.KeyValue) (packs []actor.PackID, err error) {
	d := newDecoder(kv)
	var p actor.PackID
	for range d.count() {
		p = d.pack(p.Owner)
		length := d.number()
		if length > uint64(maxPinned-len(packs)) {
			d.fail()
			break
		}
		for range length {
			packs = append(packs, p)
			p.N++
		}
	}
	return packs, d.finish(kv)
}

func encodeJSON(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // only for a type that JSON cannot hold
	}
	return b
}

func decodeJSON[T any](kv *mvccpb.KeyValue) (v T, err error) {
	if err := json.Unmarshal(kv.Value, &v); err != nil {
		return v, fmt.Errorf("the registry's key %q is damaged: %w", kv.Key, err)
	}
	return v, nil
}

func decodeAll[T any](kvs []*mvccpb.KeyValue, decode func(*mvccpb.KeyValue) (T, error)) ([]T, error) {
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		var err error
		if values[i], err = decode(kv); err != nil {
			return nil, err
		}
	}
	return values, nil
}
