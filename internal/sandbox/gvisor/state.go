package gvisor

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The state that Save returns, and that Options.Kernel gives back, has this layout:
//
//	4 bytes  "TSB1"
//	4 bytes  n, little-endian
//	n bytes  the pager's page map
//	the rest gVisor's state file, which holds no pages
const stateMagic = "TSB1"

// joinState returns the state, given the page map and the file to which the sentry wrote its own.
func joinState(pageMap []byte, kernel *os.File, limit int64) ([]byte, error) {
	info, err := kernel.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > limit {
		return nil, fmt.Errorf("the sandbox's kernel state has %d bytes, and may have %d", info.Size(), limit)
	}
	// Holes would cost the sandbox nothing, and the node their whole length.
	if held := info.Sys().(*syscall.Stat_t).Blocks * 512; held < info.Size() {
		return nil, fmt.Errorf("the sandbox's kernel state has %d bytes, and it wrote only %d", info.Size(), held)
	}
	state := make([]byte, 8+len(pageMap)+int(info.Size()))
	copy(state, stateMagic)
	binary.LittleEndian.PutUint32(state[4:], uint32(len(pageMap)))
	copy(state[8:], pageMap)
	_, err = kernel.ReadAt(state[8+len(pageMap):], 0)
	return state, err
}

// splitState is the reverse of joinState.
func splitState(state []byte) (pageMap, kernel []byte, err error) {
	if len(state) >= 8 && string(state[:4]) == stateMagic {
		size := int(binary.LittleEndian.Uint32(state[4:]))
		rest := state[8:]
		if size <= len(rest) {
			return rest[:size], rest[size:], nil
		}
	}
	return nil, nil, fmt.Errorf("%w: malformed sandbox state", actor.ErrDamaged)
}
