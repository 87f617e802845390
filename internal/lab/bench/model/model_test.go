package model

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
)

var tiny = Shape{Memory: 100 << 10, Read: 20 << 10, Rewrite: 10 << 10, Run: 1 << 10, Files: 20, ReadFiles: 5, EditFiles: 2, FileBytes: 100}

// twin is a guest that keeps a full copy of its data. The real ones are run by the tests in test/.
type twin struct {
	bytes   map[unit][]byte
	layout  Layout
	applied []int
}

func newPair() (*Model, *twin) {
	m := New(tiny, rand.New(rand.NewPCG(1, 2)))
	g := &twin{bytes: map[unit][]byte{}, layout: m.Layout}
	for i := range m.Layout.Runs {
		g.write(unit{false, i}, 0)
		g.write(unit{true, i}, 0)
	}
	return m, g
}

func (g *twin) write(u unit, id int) {
	g.bytes[u] = (&Model{Layout: g.layout, writer: map[unit]int{u: id}}).content(u)
}

func (g *twin) place() Place {
	return Place{len(g.applied), slices.Clone(g.applied[max(0, len(g.applied)-4):])}
}

func (g *twin) work(r Request) Answer {
	var sums []byte
	for _, i := range slices.Concat(r.ReadRuns, r.WriteRuns) {
		sums = binary.BigEndian.AppendUint32(sums, crc32.ChecksumIEEE(g.bytes[unit{false, i}]))
	}
	for _, i := range r.ReadFiles {
		sums = binary.BigEndian.AppendUint32(sums, crc32.ChecksumIEEE(g.bytes[unit{true, i}]))
	}
	a := Answer{Place: g.place(), Sum: crc32.ChecksumIEEE(sums)}
	for _, i := range r.WriteRuns {
		g.write(unit{false, i}, r.ID)
	}
	for _, i := range r.WriteFiles {
		g.write(unit{true, i}, r.ID)
	}
	g.applied = append(g.applied, r.ID)
	return a
}

func (g *twin) audit() Audit {
	hash := func(file bool, n int) string {
		h := sha256.New()
		for i := range n {
			h.Write(g.bytes[unit{file, i}])
		}
		return hex.EncodeToString(h.Sum(nil))
	}
	return Audit{g.place(), hash(false, g.layout.Runs), hash(true, g.layout.Files), g.layout.Files}
}

func TestAcceptsReorderedLostAndUnansweredRequests(t *testing.T) {
	m, g := newPair()
	for range 20 {
		first := m.Next()
		second := m.Next()
		unanswered := m.Next()
		m.Next() // never delivered
		for _, r := range []Request{second, first} {
			if err := m.Check(r.ID, g.work(r)); err != nil {
				t.Fatal(err)
			}
		}
		g.work(unanswered)
	}
	if err := m.CheckAudit(g.audit()); err != nil {
		t.Fatal(err)
	}
}

func TestCatchesHarm(t *testing.T) {
	for name, harm := range map[string]func(g *twin, last Request){
		"a stale run":          func(g *twin, last Request) { g.write(unit{false, last.WriteRuns[0]}, 0) },
		"a stale file":         func(g *twin, last Request) { g.write(unit{true, last.WriteFiles[0]}, 0) },
		"a flipped bit":        func(g *twin, last Request) { g.bytes[unit{false, last.ReadRuns[0]}][7] ^= 1 },
		"a second delivery":    func(g *twin, last Request) { g.work(last) },
		"an unannounced crash": func(g *twin, last Request) { g.applied = nil },
	} {
		t.Run(name, func(t *testing.T) {
			m, g := newPair()
			last := m.Next()
			if err := m.Check(last.ID, g.work(last)); err != nil {
				t.Fatal(err)
			}
			harm(g, last)
			if m.CheckAudit(g.audit()) == nil {
				t.Error("the audit passed")
			}
			if next := m.Next(); m.Check(next.ID, g.work(next)) == nil {
				t.Error("the next answer passed")
			}
		})
	}
}

func TestAFifthOfPlacesAreNew(t *testing.T) {
	m := New(Full, rand.New(rand.NewPCG(1, 2)))
	a, b := m.Next(), m.Next()
	old := slices.Concat(a.ReadRuns, a.WriteRuns)
	now := slices.Concat(b.ReadRuns, b.WriteRuns)
	slices.Sort(now)
	if n := len(slices.Compact(now)); n != 24<<20/(64<<10) {
		t.Errorf("%d distinct runs", n)
	}
	if n := len(slices.DeleteFunc(now, func(i int) bool { return slices.Contains(old, i) })); n < 70 || n > 77 {
		t.Errorf("%d of 384 runs are new", n)
	}
}

func TestARequestRewritesAsMuchAsItIsAsked(t *testing.T) {
	m, g := newPair()
	for _, c := range []struct{ asked, runs int }{{25, 25}, {1000, 80}, {10, 10}} {
		req := m.NextRewriting(int64(c.asked) << 10)
		if err := m.Check(req.ID, g.work(req)); err != nil || len(req.WriteRuns) != c.runs {
			t.Errorf("asked for %d KiB, it rewrote %d: %v", c.asked, len(req.WriteRuns), err)
		}
	}
}

func TestCompressibleDataShrinksAsAWorkspacesDoes(t *testing.T) {
	shape := Full
	shape.Compressible = true
	m := New(shape, rand.New(rand.NewPCG(1, 2)))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	data := slices.Concat(m.Run(0), m.Run(1), m.File(0), m.File(1))
	if ratio := float64(len(data)) / float64(len(encoder.EncodeAll(data, nil))); ratio < 3.6 || ratio > 4 {
		t.Errorf("it shrinks %.2f times", ratio)
	}
}
