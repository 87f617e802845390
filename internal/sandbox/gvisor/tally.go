package gvisor

import (
	"encoding/binary"
	"os"
	"sync"
)

// Tally counts what a guest has done since its boot or its restore. The other end is patch 0010-node.
type Tally struct {
	// Changes counts the system calls that have changed its files, or written to its stdout or stderr.
	Changes uint64
	// Syncs counts those that have asked for files to be made durable, such as fsync.
	Syncs uint64
	// Unknown is set if the sandbox's build is too old to count.
	Unknown bool
}

// tallySize is that of the two counts, as the sentry lays them out.
const tallySize = 16

// sharedTally is the file in RAM in which the sentry counts. The node reads it and does not map it, so no sentry can make the node fault.
type sharedTally struct {
	mu sync.Mutex
	// file is nil if the build is too old, and once the sandbox has ended.
	file *os.File
	last Tally
}

// shareTallyLocked gives the sentry the file for its counts.
//
// Preconditions: s.mu is held.
func (s *Sandbox) shareTallyLocked() error {
	file, err := memFile("tally", make([]byte, tallySize))
	if err != nil {
		return err
	}
	err = s.callLocked("ShareTally", nil, file)
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	if err == nil {
		s.tally.file = file
		return nil
	}
	file.Close()
	s.tally.last.Unknown = true
	if _, refused := err.(refusal); refused { // An older build lacks the call.
		return nil
	}
	return err
}

// Tally returns the guest's counts, which include all that it has shown so far. It makes no call to the sentry,
// and so never waits for one. After the sandbox has ended, it returns the last counts.
func (s *Sandbox) Tally() Tally {
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	s.tally.readLocked()
	return s.tally.last
}

func (t *sharedTally) readLocked() {
	if t.file == nil {
		return
	}
	var counts [tallySize]byte
	_, err := t.file.ReadAt(counts[:], 0)
	t.last = Tally{
		Changes: binary.NativeEndian.Uint64(counts[:8]),
		Syncs:   binary.NativeEndian.Uint64(counts[8:]),
		Unknown: err != nil,
	}
}

// close keeps the last counts.
func (t *sharedTally) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readLocked()
	t.file.Close()
	t.file = nil
}
