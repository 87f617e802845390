package workset

// scanPages is the most pages that one fault of a scan is taken to load.
const scanPages = 32

// A Need is what one period needed.
type Need struct {
	// Pages counts the pages that it touched. If those were far more than usual, both fields are guesses.
	Pages int
	// Faults estimates its faults, if only the prediction had helped it. It counts the runs of pages that neither of the two
	// periods before had touched. A guest that has been swept has no faults to count, and each page that it touches seems to
	// bring its neighbours with it. That makes the runs longer, and not more.
	Faults int
}

// Needs returns what the last three periods needed, the latest first, in a space that stores so many pages.
// A period with none before it is left out.
func (h History) Needs(stored int) (needs []Need) {
	const periods = 3
	for range min(h.sweeps, periods) {
		pages := min(max(4*h.typical(), 64*mib), stored)
		needs = append(needs, Need{pages, pages / scanPages})
	}
	for range min(h.shorts, maxUnusual) {
		needs = append(needs, Need{})
	}
	for age := 0; len(needs) < periods && age+1 < len(h.sizes); age++ {
		count := 0
		var start, end uint32
		for i, page := range h.pages {
			if h.periods[i]<<age>>(depth-3) != 0b100 {
				continue
			}
			if count == 0 || page != end || page-start == scanPages {
				count++
				start = page
			}
			end = page + 1
		}
		needs = append(needs, Need{h.sizes[age], count})
	}
	return needs
}
