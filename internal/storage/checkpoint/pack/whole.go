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

// HasOnlyTrueFrames reports whether a whole pack that has no tag is nothing but frames which this key has sealed at their places.
// It cannot tell whether frames have been cut off the end. It is slow, since it has to search for the end of each frame.
func (k *Key) HasOnlyTrueFrames(data []byte) bool {
	id, err := Check(data)
	if err != nil {
		return false
	}
	cipher := k.Cipher(id, le.Uint64(data[saltOffset:]))
	frames := data[:len(data)-trailerSize]
	var scratch []byte
	opens := func(start, end int, of uint32) bool {
		scratch = append(scratch[:0], frames[start:end]...)
		return cipher.open(Ref{Pack: id, Offset: uint32(start), Length: uint32(end - start)}, scratch, of)
	}
	endOfFrame := func(start int) (end int, found bool) {
		for end = start + frameOverhead; end <= min(start+frameOverhead+FrameSize, len(frames)); end++ {
			mayEnd := end == len(frames) || frames[end] <= codecZstd // A frame begins with its codec, which is not encrypted.
			if mayEnd && opens(start, end, ofPages) {
				return end, true
			}
		}
		return len(frames), opens(start, len(frames), ofManifest)
	}
	at, found := endOfFrame(headerSize)
	for found && at < len(frames) {
		at, found = endOfFrame(at)
	}
	return found
}
