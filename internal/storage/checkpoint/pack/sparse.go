package pack

import "github.com/torpor-dev/torpor/internal/actor"

// The payload of a sparse frame is the codec and the payload of another, which is raw or zstd. That one decodes to:
//
//	  size  field
//	     1  the count of pages
//	2 each  for each word that is not zero, how many zero words lie between it and the one before
//	8 each  those words
const (
	wordSize = 8
	gapSize  = 2
)

// Sparse returns a body for 1 to FramePages whole pages that are mostly zeros.
// It is several times quicker to make and to decode than what Compress would return.
func Sparse(pages []byte) Body {
	list := []byte{byte(len(pages) / actor.PageSize)}
	var words []byte
	var gap uint16
	for ; len(pages) >= wordSize; pages = pages[wordSize:] {
		word := le.Uint64(pages)
		if word == 0 {
			gap++
			continue
		}
		list = le.AppendUint16(list, gap)
		words = le.AppendUint64(words, word)
		gap = 0
	}
	inner := Compress(append(list, words...))
	return Body{codecSparse, append([]byte{inner.codec}, inner.payload...)}
}

// decodeSparse is DecodeInto for the payload of a sparse frame. It returns nil if that is not sound.
func decodeSparse(into, payload []byte, limit int) []byte {
	const longestList = 1 + FrameSize/wordSize*(gapSize+wordSize)
	if len(payload) == 0 || payload[0] == codecSparse {
		return nil
	}
	list, err := Decode(payload, longestList)
	if err != nil || len(list)%(gapSize+wordSize) != 1 {
		return nil
	}
	size := int(list[0]) * actor.PageSize
	if size == 0 || size > min(limit, FrameSize) {
		return nil
	}
	count := len(list) / (gapSize + wordSize)
	gaps, words := list[1:], list[1+count*gapSize:]
	data := append(into[:0], make([]byte, size)...)
	at := 0
	for i := range count {
		at += int(le.Uint16(gaps[i*gapSize:])) * wordSize
		if at >= size {
			return nil
		}
		at += copy(data[at:], words[i*wordSize:][:wordSize])
	}
	return data
}
