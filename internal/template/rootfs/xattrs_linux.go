package rootfs

import (
	"strings"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// xattrs returns a file's extended attributes as PAX records.
func xattrs(file string) (map[string]string, error) {
	size, err := unix.Llistxattr(file, nil)
	if err == unix.ENOTSUP || err == nil && size == 0 {
		return nil, nil
	}
	buf := make([]byte, 64<<10) // This is the kernel's limit, for the list and for a value.
	if size, err = unix.Llistxattr(file, buf); err != nil {
		return nil, err
	}
	records := map[string]string{}
	for name := range strings.SplitSeq(string(buf[:size]), "\x00") {
		if name == "" || name == "security.selinux" {
			// An SELinux label means something only on this machine.
			continue
		}
		n, err := unix.Lgetxattr(file, name, buf)
		if err != nil {
			return nil, err
		}
		records[tarstream.XattrKey(name)] = string(buf[:n])
	}
	return records, nil
}
