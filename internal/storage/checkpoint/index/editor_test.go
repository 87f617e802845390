package index

import (
	"runtime"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

func TestAnEditOfScatteredPagesIsFarSmallerThanThey(t *testing.T) {
	const pages = 20_000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	editor := new(Index).Edit()
	for i := range uint32(pages) {
		editor.Set(Memory, i*pageset.Group, Loc{Place{0, i * 100, 100}, 0, 1})
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / pages; each > actor.PageSize/8 {
		t.Errorf("each page costs %d bytes", each)
	}
}
