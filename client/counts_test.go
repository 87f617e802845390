package client

import (
	"strconv"
	"testing"
)

func TestOnlyTheCountThatWasUsedLeastRecentlyIsForgotten(t *testing.T) {
	t.Parallel()
	var c counts
	for i := range uint64(rememberedActors) {
		c.set(strconv.FormatUint(i, 10), i)
	}
	c.get("0")
	c.set("1", 7)
	c.set("new", 9)
	if value, known := c.get("2"); known {
		t.Errorf("the oldest count is still there, as %d", value)
	}
	for id, want := range map[string]uint64{"0": 0, "1": 7, "3": 3, "new": 9} {
		if value, known := c.get(id); !known || value != want {
			t.Errorf("the count of %s is %d (known: %v), want %d", id, value, known, want)
		}
	}
}
