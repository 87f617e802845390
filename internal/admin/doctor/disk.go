package doctor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reserve is what a node's cache leaves free, for a store server or a registry member beside it.
	reserve = 1 << 30
	// slowSync is the time above which a sync earns a warning, because every wake waits for the registry's disks.
	slowSync = 20 * time.Millisecond
)

// existingDir returns Dir, or if that does not exist, the nearest folder above it that does.
func (c Config) existingDir() string {
	dir, _ := filepath.Abs(c.Dir) // After an error dir is empty, which fails every check.
	for dir != filepath.Dir(dir) {
		if _, err := os.Stat(dir); err == nil {
			break
		}
		dir = filepath.Dir(dir)
	}
	return dir
}

func (c Config) statfs() (fs unix.Statfs_t, err error) {
	if err := unix.Statfs(c.existingDir(), &fs); err != nil {
		return fs, fmt.Errorf("cannot examine %s (%w): choose another --dir", c.existingDir(), err)
	}
	return fs, nil
}

func (c Config) fileSystem() (string, error) {
	fs, err := c.statfs()
	switch fs.Type {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		if c.hasRole("store") || c.hasRole("registry") {
			return "", fmt.Errorf("%s is in RAM, so a reboot would lose what was synced: choose a --dir on a disk", c.Dir)
		}
		return "", warnf("%s is in RAM, which --node-memory does not count: choose a --dir on a disk", c.Dir)
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC:
		return "", warnf("%s is on a network or FUSE file system, whose locks and syncs may not hold: choose a --dir on a local disk", c.Dir)
	case unix.OVERLAYFS_SUPER_MAGIC:
		return "", warnf("%s is on an overlay, which goes with its container: mount a volume there", c.Dir)
	}
	return c.Dir + " is on a local disk", err
}

func (c Config) freeSpace() (string, error) {
	fs, err := c.statfs()
	if err != nil {
		return "", err
	}
	free := int64(fs.Bavail) * fs.Bsize
	switch {
	case free < reserve:
		return "", fmt.Errorf("%s has %s free: free %s or more, or choose another --dir", c.Dir, formatSize(free), formatSize(reserve))
	case fs.Files > 0 && fs.Ffree < 10_000:
		return "", fmt.Errorf("%s has room for %d more files: remove some, or choose another --dir", c.Dir, fs.Ffree)
	case c.hasRole("node") && free < c.Cache+reserve:
		return "", warnf("%s has %s free, so a new cache could not reach %s: add room, or lower --node-cache",
			c.Dir, formatSize(free), formatSize(c.Cache))
	default:
		return formatSize(free) + " free", nil
	}
}

// syncTime times a write and a sync. It takes the best of five, since it asks what the disk can do, and not how busy it is.
func (c Config) syncTime() (string, error) {
	cannot := func(err error) error { return fmt.Errorf("%w: choose a --dir that you can write to", err) }
	f, err := os.CreateTemp(c.existingDir(), ".doctor-")
	if err != nil {
		return "", cannot(err)
	}
	defer os.Remove(f.Name())
	defer f.Close()
	best := time.Hour
	for range 5 {
		began := time.Now()
		_, err := f.Write(make([]byte, 4096))
		if err := errors.Join(err, f.Sync()); err != nil {
			return "", cannot(err)
		}
		best = min(best, time.Since(began).Round(10*time.Microsecond))
	}
	if best > slowSync {
		return "", warnf("a write and a sync take %v, and wakes and saves wait for them: use an SSD", best)
	}
	return fmt.Sprint("a write and a sync take ", best), nil
}
