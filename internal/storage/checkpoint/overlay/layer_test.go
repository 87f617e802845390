package overlay

import (
	"runtime"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

func TestALayerOfScatteredPagesIsFarSmallerThanThey(t *testing.T) {
	const pages = 20_000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	layer := Layer{}
	for i := range uint32(pages) {
		layer.Put(i*pageset.Group, new(Page))
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / pages; each > pageSize/8 {
		t.Errorf("each page costs %d bytes", each)
	}
}
