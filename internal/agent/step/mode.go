package step

import (
	"archive/tar"
	"fmt"
	"io/fs"
	"strconv"

	mode "github.com/tonistiigi/dchapes-mode"
)

// ModeChange gives the mode that an entry of a copy gets.
type ModeChange func(*tar.Header) fs.FileMode

// ParseMode reads a mode as chmod does: in octal, or such as u+x,go=rX. An empty one changes nothing.
func ParseMode(text string) (ModeChange, error) {
	if text == "" {
		return func(h *tar.Header) fs.FileMode { return h.FileInfo().Mode() }, nil
	}
	if bits, err := strconv.ParseUint(text, 8, 12); err == nil {
		exact := (&tar.Header{Mode: int64(bits)}).FileInfo().Mode()
		return func(*tar.Header) fs.FileMode { return exact }, nil
	}
	changes, err := mode.ParseWithUmask(text, 0)
	if err != nil {
		return nil, fmt.Errorf("%.20q is no mode: write one such as 755 or u+x", text)
	}
	return func(h *tar.Header) fs.FileMode { return changes.Apply(h.FileInfo().Mode()) }, nil
}
