package cold

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// HomeOf returns a number for a folder that a copy of the folder does not have. A copy of its files has another inode or time of birth.
// A copy of its disk's blocks is on another device. former is the number that formats 6 and 7 gave the folder, which leaves the device out.
func HomeOf(dir string) (home, former uint64, _ error) { return homeOn("/", dir) }

// homeOn is HomeOf for the machine whose /etc, /proc and /sys are below root.
func homeOn(root, dir string) (home, former uint64, _ error) {
	path, err := filepath.Abs(dir)
	if err != nil {
		return 0, 0, err
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return 0, 0, fmt.Errorf("identify the folder %s: %w", path, err)
	}
	system, hardware := textIfAny(root, "etc/machine-id"), textIfAny(root, "sys/class/dmi/id/product_uuid")
	folder := fmt.Sprintf("%q %d %d.%d %q %q", path, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, system, hardware)
	device := filepath.Join(root, fmt.Sprintf("sys/dev/block/%d:%d", stat.Dev_major, stat.Dev_minor))
	return numberOf(folder + nameOfDevice(device, textIfAny(root, "proc/sys/kernel/random/boot_id"))), numberOf(folder), nil
}

// worldwideName matches the kinds of name that no two disks share. The others are free text, such as a hypervisor's default.
var worldwideName = regexp.MustCompile(`^(naa|eui|uuid|nvme)\.`)

// nameOfDevice returns what tells a device from any other that has the same blocks. dir is its folder in /sys.
// If the disk has no worldwide name, nothing shows after a boot that it is the same disk. The result then changes with each boot.
func nameOfDevice(dir, boot string) string {
	if target, err := filepath.EvalSymlinks(dir); err == nil {
		dir = target
	}
	if partition := textIfAny(dir, "partition"); partition != "" {
		return nameOfDevice(filepath.Dir(dir), boot) + partition
	}
	if parts, _ := filepath.Glob(filepath.Join(dir, "slaves/*")); len(parts) > 0 {
		name := textIfAny(dir, "dm/uuid")
		for _, part := range parts {
			name += nameOfDevice(part, boot)
		}
		return name
	}
	for _, file := range []string{"wwid", "device/wwid"} {
		if name := textIfAny(dir, file); worldwideName.MatchString(name) {
			return name
		}
	}
	return fmt.Sprintln(boot, filepath.Base(dir), textIfAny(dir, "diskseq")) // The kernel numbers each medium that is attached.
}

func textIfAny(dir, name string) string {
	text, _ := os.ReadFile(filepath.Join(dir, name))
	return string(text)
}

func numberOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:]) & store.MaxNumber
}
