// Package inode finds the names that are hard links to one file, and gives a name to another file.
package inode

// ID is the same for all the names of one file.
type ID struct{ device, number uint64 }
