package tree

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func makeFIFO(folder int, name string, mode fs.FileMode) error {
	return unix.Mkfifoat(folder, name, uint32(mode))
}
