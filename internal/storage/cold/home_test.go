package cold

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The folder is the same in each case, as it is in a clone of a disk's blocks. Only what the kernel says of its device differs.
func TestACloneOfADiskHasAnotherHome(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var stat unix.Stat_t
	storetest.Must(t, unix.Stat(dir, &stat))
	homeWith := func(boot, file, text string) uint64 {
		root := t.TempDir()
		device := fmt.Sprintf("sys/dev/block/%d:%d/", unix.Major(stat.Dev), unix.Minor(stat.Dev))
		for name, text := range map[string]string{"proc/sys/kernel/random/boot_id": boot, device + file: text} {
			storetest.Must(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
			storetest.Must(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
		}
		home, _, err := homeOn(root, dir)
		storetest.Must(t, err)
		return home
	}
	for _, c := range []struct {
		file, original, clone string
		outlastsABoot         bool
	}{
		{"diskseq", "7", "8", false},
		{"wwid", "eui.01", "eui.02", true},
		{"slaves/sda/device/wwid", "naa.01", "naa.02", true},
	} {
		original := homeWith("first", c.file, c.original)
		if homeWith("first", c.file, c.original) != original {
			t.Errorf("%s: the home has changed with a restart of the node", c.file)
		}
		if homeWith("first", c.file, c.clone) == original {
			t.Errorf("%s: a clone has the original's home", c.file)
		}
		if same := homeWith("second", c.file, c.original) == original; same != c.outlastsABoot {
			t.Errorf("%s: whether the home outlasts a boot is %v", c.file, same)
		}
	}
}
