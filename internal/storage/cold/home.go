package cold

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// HomeOf returns a number for a folder that outlasts a restart of the machine, and that a copy of the folder does not have.
// A copy of its files has another inode or time of birth. A copy of its disk's blocks has another path, or another machine.
func HomeOf(dir string) (uint64, error) {
	path, err := filepath.Abs(dir)
	if err != nil {
		return 0, err
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return 0, fmt.Errorf("identify the folder %s: %w", path, err)
	}
	// A machine may lack either of these.
	system, _ := os.ReadFile("/etc/machine-id")
	hardware, _ := os.ReadFile("/sys/class/dmi/id/product_uuid")
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %d.%d %q %q", path, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, system, hardware))
	return binary.BigEndian.Uint64(sum[:]) & store.MaxNumber, nil
}
