package inode

import "io/fs"

// Of takes each name for a file of its own, since a listing on Windows does not tell of hard links.
func Of(fs.FileInfo) (id ID, linked bool) { return ID{}, false }
