// Package overlay holds the pages that have changed since a checkpoint.
package overlay

import (
	"maps"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
)

// Layer is a set of changes to one space, by group of pages. It is not safe for concurrent use. A nil Layer can be read.
type Layer map[uint32]*chunk

// A chunk is the changes to one group of pages. Invariant: written and zeroed share no page.
type chunk struct {
	written pageset.Sparse[*Page]
	zeroed  pageset.Bits
}

// chunk returns a group's chunk, which it adds if need be.
func (l Layer) chunk(group uint32) *chunk {
	if l[group] == nil {
		l[group] = new(chunk)
	}
	return l[group]
}

// Get reports whether the layer changes a page, and to what: nil stands for zeros.
func (l Layer) Get(page uint32) (p *Page, changed bool) {
	c := l[page/pageset.Group]
	i := page % pageset.Group
	if c == nil {
		return nil, false
	}
	p = c.written.Get(i)
	return p, p != nil || c.zeroed.Has(i)
}

// Put changes a page, and returns the Page that it displaces, if any.
func (l Layer) Put(page uint32, p *Page) (old *Page) {
	c := l.chunk(page / pageset.Group)
	i := page % pageset.Group
	old = c.written.Get(i)
	c.written.Set(i, p)
	c.zeroed.Remove(i)
	return old
}

// Zero turns pages of a group into zeros, and returns the Pages that it
// displaces. below is the pages of the group that are not zeros under the layer.
func (l Layer) Zero(group uint32, pages, below pageset.Bits) (old []*Page) {
	if l[group] == nil && pages.And(below).Empty() {
		return nil
	}
	c := l.chunk(group)
	for i := range c.written.Pages().And(pages).All() {
		old = append(old, c.written.Get(i))
	}
	c.written.Delete(pages)
	c.zeroed = c.zeroed.Or(pages.And(below))
	return old
}

// Over returns the pages of a group that are not zeros, given those under the layer.
func (l Layer) Over(group uint32, below pageset.Bits) pageset.Bits {
	if c := l[group]; c != nil {
		return below.Minus(c.zeroed).Or(c.written.Pages())
	}
	return below
}

// Absorb merges the changes of the layer under l into l, and returns the Pages of that layer which l has replaced.
func (l Layer) Absorb(under Layer) (hidden []*Page) {
	for group, u := range under {
		c := l.chunk(group)
		newer := c.written.Pages().Or(c.zeroed)
		for i, p := range u.written.All() {
			if newer.Has(i) {
				hidden = append(hidden, p)
			} else {
				c.written.Set(i, p)
			}
		}
		c.zeroed = c.zeroed.Or(u.zeroed.Minus(newer))
	}
	return hidden
}

// Changes lists, in order, the pages that were written and those that were turned into zeros.
func (l Layer) Changes() (written, zeroed []uint32) {
	for _, group := range slices.Sorted(maps.Keys(l)) {
		for i := range l[group].written.All() {
			written = append(written, group*pageset.Group+i)
		}
		for i := range l[group].zeroed.All() {
			zeroed = append(zeroed, group*pageset.Group+i)
		}
	}
	return written, zeroed
}

// Pages lists the layer's Pages.
func (l Layer) Pages() (pages []*Page) {
	for _, c := range l {
		for _, p := range c.written.All() {
			pages = append(pages, p)
		}
	}
	return pages
}
