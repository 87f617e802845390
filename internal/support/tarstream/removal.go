package tarstream

import "archive/tar"

// A Removal is an entry that takes something out of the files that its tar is unpacked over.
type Removal string

// These are the removals.
const (
	RemoveName     Removal = "name"
	RemoveContents Removal = "contents" // RemoveContents empties a folder.
)

const removalKey = "TORPOR.remove"

// Of returns the entry that does this to a name.
func (r Removal) Of(name string) *tar.Header {
	return &tar.Header{Typeflag: tar.TypeDir, Name: Clean(name), PAXRecords: map[string]string{removalKey: string(r)}}
}

// RemovalOf returns "" for an ordinary entry.
func RemovalOf(h *tar.Header) Removal { return Removal(h.PAXRecords[removalKey]) }
