package instance

import (
	"bytes"
	"slices"
)

// If a guest has looked up names under a wildcard, the kernel state of its checkpoint begins with them:
//
//	"TNM1"
//	the lines of network.Policy.Save
//	a zero byte
//	what the sandbox saved
const namesMagic = "TNM1"

func joinNames(names, kernel []byte) []byte {
	if len(names) == 0 {
		return kernel
	}
	return slices.Concat([]byte(namesMagic), names, []byte{0}, kernel)
}

func splitNames(state []byte) (names, kernel []byte) {
	if rest, ok := bytes.CutPrefix(state, []byte(namesMagic)); ok {
		names, state, _ = bytes.Cut(rest, []byte{0})
	}
	return names, state
}
