package pager

// A window is the pages that one fault loads. A wider one saves faults for a guest that scans its memory, and wastes
// reads for one that jumps about. So the pager probes: it loads a single page, and sees whether a fault on a neighbour follows.
//
// The rule goes only by counts, never by time, and the pages that it adds do not count as used.
// journal/fault-windows.md compares it with other rules.
const (
	// A guest that scans upwards gets upWindow pages at a fault.
	upWindow = 16
	// A guest that scans downwards, as it does over a copying collector's objects, gets downWindow pages.
	downWindow = 8
	// A scan that has covered longScan pages gets half its length more, up to maxWindow.
	longScan  = 32
	maxWindow = 256
	// One lone fault in probeEvery is a probe, whatever the guest is thought to do.
	probeEvery = 8
)

// An accessPattern is what the faults of an awake period have shown of how the guest walks its memory.
type accessPattern struct {
	lone   int // lone counts the faults on pages that had no faulted neighbour.
	probes int // probes counts those of them that were given a single page.
	ups    int // ups counts the probes that were followed by a fault on the next page.
	downs  int // downs counts the probes that were followed by a fault on the page before.
}

// window returns the pages of within to load for a fault on one that is absent.
func (g *accessPattern) window(t table, page uint32, within span) span {
	var below, above uint32 // These count the pages on each side that faults have loaded.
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
	// One neighbour may be chance: among scattered pages it follows a few probes in a hundred. Half of the first few is not.
	enough := min(1+g.probes/2, max(4, g.probes/6))
	rises := g.ups >= enough
	falls := g.downs >= enough

	// The window's length in each direction includes the page itself.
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
	case below+above > 0: // The one neighbour is taken for chance, so only the page is loaded.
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
			up = min(up, downWindow)
			down = downWindow
		}
	}
	start := page + 1 - min(down, page+1-within.start)
	end := min(page+up, within.end)
	return span{start, end}
}
