package overlay

import (
	"bytes"

	"github.com/klauspost/compress/s2"

	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// mostCompressed is the largest size at which a page is kept compressed. It is a judgement: the saving must pay for each read.
const mostCompressed = pageSize * 3 / 4

// Page is the bytes of one page. They never change.
type Page struct {
	data []byte // data is nil if the page has spilled, and is shorter than a page if it is compressed.
	slot int64  // slot is a spilled page's position in the spill file, in pages.
	seal *seal  // seal is what it takes to decrypt a spilled page.
}

// copyPages fills pages with copies of data in RAM. If compress is set, it compresses those that gain from it.
func copyPages(pages []*Page, data []byte, compress bool) {
	scratch, free := buffer.Get(s2.MaxEncodedLen(pageSize))
	defer free()
	for i := range pages {
		page := data[i*pageSize:][:pageSize]
		if compress {
			if short := s2.Encode(scratch, page); len(short) <= mostCompressed {
				page = short
			}
		}
		pages[i] = &Page{data: bytes.Clone(page)}
	}
}

// fromRAM returns the bytes of a page that has not spilled.
func (p *Page) fromRAM() ([]byte, error) {
	if len(p.data) == pageSize {
		return p.data, nil
	}
	return s2.Decode(nil, p.data)
}

// Sizes measures some pages, in bytes.
type Sizes struct {
	Unsaved int64 // Unsaved is their size as the guest sees them.
	RAM     int64 // RAM is what their contents take of it.
	Spilled int64 // Spilled is what they take on disk.
}

// sizesOf skips nils.
func sizesOf(pages []*Page) (s Sizes) {
	for _, p := range pages {
		if p == nil {
			continue
		}
		s.Unsaved += pageSize
		s.RAM += int64(cap(p.data))
		if p.data == nil {
			s.Spilled += pageSize
		}
	}
	return s
}
