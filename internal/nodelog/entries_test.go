package nodelog

import (
	"slices"
	"testing"
)

func TestAKeeperCannotForgeEntries(t *testing.T) {
	t.Parallel()
	c, _ := newCodec(newKey())
	other, _ := newCodec(newKey())
	log := c.append(c.append(nil, []byte("first")), []byte("later"))
	if entries, err := c.entries(log); len(entries) != 2 || string(entries[1]) != "later" {
		t.Fatalf("the true log has %q: %v", entries, err)
	}
	first, second := log[:len(log)/2], log[len(log)/2:]
	forgeries := [][]byte{second, slices.Concat(second, first), slices.Concat(log, first), log[:len(log)-1], other.append(nil, nil)}
	for i := range log {
		forged := slices.Clone(log)
		forged[i] ^= 0x81
		forgeries = append(forgeries, forged)
	}
	for i, forged := range forgeries {
		if entries, err := c.entries(forged); err == nil {
			t.Errorf("forgery %d was read as %q", i, entries)
		}
	}
}
