package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// strandedFile is in a member's folder while the member waits for a quorum of the others to readmit it.
// It only tells other processes. The member itself goes by its state, which they cannot open.
const strandedFile = "awaits-readmission"

// AwaitsReadmission reports whether the running member in dir has given up its log, and cannot vote until the others readmit it.
func AwaitsReadmission(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, strandedFile))
	return err == nil
}

// showAwaitsReadmission sets what AwaitsReadmission reports.
func (m *Member) showAwaitsReadmission(waits bool) error {
	path := filepath.Join(m.cfg.Dir, strandedFile)
	if waits {
		return os.WriteFile(path, nil, 0o600)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
