package rootfs

import (
	"archive/tar"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

const (
	whiteoutPrefix = ".wh."
	opaqueWhiteout = ".wh..wh..opq"
)

// layers flattens an image in two passes. The first plays the layers' headers
// onto a tree of names, and the second copies out the entries that survive.
//
// One pass from the top layer down is not enough: a hard link may point at a
// file of a lower layer, which a higher one then deletes or replaces.
type layers struct {
	blobs  []blob
	root   *node
	memory tarstream.Budget
}

// blob is the file of one layer.
type blob interface {
	io.ReaderAt
	io.Closer
}

// position names one entry of one layer. Both count from zero.
type position struct{ layer, entry int }

// node is a name in the tree. Hard links share a source.
type node struct {
	// source is the entry that the name's contents come from. It is nil for a folder that has no entry of its own.
	source  *position
	symlink string
	// layer is the highest layer that has touched this name, or anything below it.
	layer int
	// children is nil unless the node is a folder.
	children map[string]*node
}

func newLayers() *layers { return &layers{root: newFolder(), memory: nameMemory} }
func newFolder() *node   { return &node{children: map[string]*node{}} }

func (l *layers) Close() error {
	for _, f := range l.blobs {
		f.Close()
	}
	return nil
}

// push adds a layer on top, and takes over its file.
func (l *layers) push(layer blob) error {
	l.blobs = append(l.blobs, layer)
	return l.scan(len(l.blobs)-1, func(at position, h *tar.Header, _ io.Reader) error { return l.apply(at, h) })
}

// scan calls fn for each entry of a layer.
func (l *layers) scan(layer int, fn func(position, *tar.Header, io.Reader) error) error {
	plain, err := Decompress(io.NewSectionReader(l.blobs[layer], 0, math.MaxInt64))
	if err != nil {
		return err
	}
	// This does not use tarstream: the digest has shown that the layer is whole, and some builders leave out the end mark.
	r := tar.NewReader(plain)
	for entry := 0; ; entry++ {
		h, err := r.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		if tarstream.Simplify(h) {
			if err := fn(position{layer, entry}, h, r); err != nil {
				return err
			}
		}
	}
}

// apply changes the tree of names as one entry says.
func (l *layers) apply(at position, h *tar.Header) error {
	if err := checkEntry(h, &l.memory); err != nil {
		return err
	}
	dir, name := path.Split(tarstream.Clean(h.Name))
	if dir = l.resolve(dir); len(dir) > maxPath {
		return tooLong(h)
	}
	parent := l.makeFolder(dir, at.layer)
	switch {
	case name == "":
		l.root.source = &at
	case name == opaqueWhiteout:
		for child := range parent.children {
			parent.applyWhiteout(child, at.layer)
		}
	case strings.HasPrefix(name, whiteoutPrefix):
		parent.applyWhiteout(name[len(whiteoutPrefix):], at.layer)
	case h.Typeflag == tar.TypeDir:
		l.makeFolder(path.Join(dir, name), at.layer).source = &at
	case h.Typeflag == tar.TypeLink:
		dir, base := path.Split(tarstream.Clean(h.Linkname))
		old := l.find(path.Join(l.resolve(dir), base))
		if old == nil || old.children != nil {
			return fmt.Errorf("%s is a hard link to %s, which is no file", h.Name, h.Linkname)
		}
		parent.children[name] = &node{source: old.source, symlink: old.symlink, layer: at.layer}
	case h.Typeflag == tar.TypeSymlink:
		parent.children[name] = &node{source: &at, symlink: strings.Clone(h.Linkname), layer: at.layer}
	default:
		parent.children[name] = &node{source: &at, layer: at.layer}
	}
	return nil
}

// applyWhiteout deletes what lower layers have at name. It spares what its own layer has added.
func (n *node) applyWhiteout(name string, layer int) {
	child := n.children[name]
	if child == nil || child.layer < layer {
		delete(n.children, name)
		return
	}
	for name := range child.children {
		child.applyWhiteout(name, layer)
	}
}

// makeFolder returns the folder with that name, and makes it and its parents if need be.
func (l *layers) makeFolder(name string, layer int) *node {
	n := l.root
	for part := range strings.FieldsFuncSeq(name, isSlash) {
		if child := n.children[part]; child == nil || child.children == nil {
			n.children[strings.Clone(part)] = newFolder()
			_ = l.memory.Spend(len(name)) // If the budget is used up, the next entry is refused.
		}
		n = n.children[part]
		n.layer = layer
	}
	return n
}

// find follows no symlink, and returns nil if there is no such name.
func (l *layers) find(name string) *node {
	n := l.root
	for part := range strings.FieldsFuncSeq(name, isSlash) {
		if n = n.children[part]; n == nil {
			return nil
		}
	}
	return n
}

func isSlash(r rune) bool { return r == '/' }

func (l *layers) resolve(name string) string {
	return resolve(name, func(name string) string {
		if n := l.find(name); n != nil {
			return n.symlink
		}
		return ""
	})
}

// readFile returns the start of a file, or nothing if there is none.
func (l *layers) readFile(name string) (data []byte, err error) {
	n := l.find(l.resolve(name))
	if n == nil || n.source == nil {
		return nil, nil
	}
	err = l.scan(n.source.layer, func(at position, _ *tar.Header, r io.Reader) (err error) {
		if at == *n.source {
			data, err = io.ReadAll(io.LimitReader(r, 16<<20))
		}
		return err
	})
	return data, err
}

func (l *layers) writeTo(out *output) error {
	names := map[position][]string{}
	l.root.collect(".", names)
	for layer := range l.blobs {
		err := l.scan(layer, func(at position, h *tar.Header, data io.Reader) error {
			h.PAXRecords = escapeXattrs(h.PAXRecords)
			for _, name := range names[at] {
				h.Name = name
				if err := out.add(h, data); err != nil {
					return err
				}
				h = &tar.Header{Typeflag: tar.TypeLink, Linkname: names[at][0]}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// collect lists the names that each entry ends up with.
func (n *node) collect(name string, names map[position][]string) {
	if n.source != nil {
		names[*n.source] = append(names[*n.source], name)
	}
	for _, child := range slices.Sorted(maps.Keys(n.children)) {
		n.children[child].collect(path.Join(name, child), names)
	}
}

// escapeXattrs returns a layer's records with the keys that GNU tar would give them. The tools that make and unpack
// images escape nothing, so a %25 in a layer stands for itself.
func escapeXattrs(records map[string]string) map[string]string {
	escaped := make(map[string]string, len(records))
	for key, value := range records {
		if name, ok := strings.CutPrefix(key, tarstream.XattrPrefix); ok {
			key = tarstream.XattrKey(name)
		}
		escaped[key] = value
	}
	return escaped
}
