package pager

import "testing"

// usedRAM keeps what was last marked as used.
type usedRAM struct {
	*ram
	used []uint32
}

func (m *usedRAM) MarkUsed(pages []uint32) { m.used = pages }

func TestLoadingDataIsNotUsingIt(t *testing.T) {
	const mib = 1 << 20 / pageSize
	for _, c := range []struct {
		name       string
		old, fresh uint64
		counts     bool
	}{
		{"a small boot", 0, 16 * mib, true},
		{"a little growth", mib, 4 * mib, true},
		{"growth beside more work", 20 * mib, 16 * mib, true},
		{"mostly growth", 8 * mib, 16 * mib, false},
	} {
		memory := &usedRAM{ram: &ram{pages: map[uint32][]byte{}, unknown: true}}
		period := func(pageMap []byte, from, to uint64) []byte {
			s := newSentry(t, memory.ram, nil)
			s.memory = memory
			s.limit = 1 << 30
			if pageMap != nil {
				check(t, s.Restore(pageMap))
				s.call(opLoad, 0, c.old)
			}
			for page := from; page < to; page++ {
				s.write(page, 1)
			}
			pageMap, err := s.save()
			check(t, err)
			return pageMap
		}
		period(period(nil, 0, c.old), 65*mib, 65*mib+c.fresh)
		if counts := len(memory.used) > 0 && memory.used[len(memory.used)-1] >= 65*mib; counts != c.counts {
			t.Errorf("%s: the new memory counts as used: %v", c.name, counts)
		}
	}
}
