//go:build !linux

package tree

import (
	"errors"
	"io/fs"
)

// makeFIFO fails, since only a call that takes the folder's descriptor is sure to stay inside the copy.
func makeFIFO(int, string, fs.FileMode) error {
	return errors.New("a FIFO can be copied only to Linux")
}
