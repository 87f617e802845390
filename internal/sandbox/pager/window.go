package pager

// A window is what one fault loads. It goes only by counts, and what it adds does not count as used.
// journal/fault-windows.md compares the rule with others.
const (
	// A guest that scans upwards gets ahead pages at a fault. One that scans downwards, as a copying collector's objects make it, gets behind.
	upWindow, downWindow = 16, 8
	// A scan of longScan pages gets half its length more, up to maxWindow.
	longScan, maxWindow = 32, 256
	// One lone fault in probeEvery gets one page, whatever the guest is thought to do.
	probeEvery = 8
)

// A accessPattern is what a stay's faults have shown of how the guest walks its memory.
type accessPattern struct {
	lone, probes int
	ups, downs   int // the probes that were followed by a fault on the next page, and on the one before
}

func faulted(b *block) uint64 { return b.faulted }
func probed(b *block) uint64  { return b.probes }

// window returns the pages of within to load for a fault on one that is absent.
func (g *accessPattern) window(t table, page uint32, within span) span {
	var below, above uint32 // how many pages on each side faults have loaded
	for below < 2*maxWindow && t.has(page-below-1, faulted) {
		below++
	}
	for above < 2*maxWindow && t.has(page+above+1, faulted) {
		above++
	}
	if t.has(page-1, probed) {
		g.ups++
	}
	if t.has(page+1, probed) {
		g.downs++
	}
	// One neighbour may be chance: among scattered pages it follows a few probes in a hundred.
	enough := max(4, g.probes/6)
	rises := g.ups >= enough
	falls := g.downs >= enough

	up, down := uint32(1), uint32(1)
	switch {
	case below >= longScan:
		up = below / 2
	case above >= longScan:
		down = above / 2
	case below > 1 || below == 1 && rises:
		up = upWindow - below%upWindow
	case above > 1 || above == 1 && falls:
		down = downWindow
	case below+above > 0:
	default:
		g.lone++
		if g.lone%probeEvery == 0 || !rises && !falls {
			g.probes++
			t.find(page / blockPages).probes |= 1 << (page % blockPages)
			break
		}
		if rises {
			up = upWindow
		}
		if falls {
			up, down = min(up, downWindow), downWindow
		}
	}
	return span{page + 1 - min(down, page+1-within.start), min(page+up, within.end)}
}
