package pack

import (
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// taggedSince is the first format in which every pack of frames ends in a tag.
const taggedSince = 5

// HasTaggedFormat reports whether data, which may be damaged, begins as a pack of such a format does.
func HasTaggedFormat(data []byte) bool {
	return len(data) >= headerSize && string(data[:len(Magic)]) == Magic && le.Uint16(data[len(Magic):]) >= taggedSince
}

// CheckWhole checks that data is all of the pack id. isWrapped says that Wrap made it, so that it has no tag.
func (k *Key) CheckWhole(id actor.PackID, data []byte, isWrapped bool) error {
	if _, err := Unwrap(id, data); err != nil {
		return err
	}
	if !isWrapped && HasTaggedFormat(data) && !k.Authentic(data) {
		return fmt.Errorf("the pack fails its tag: %w", actor.ErrDamaged)
	}
	return nil
}
