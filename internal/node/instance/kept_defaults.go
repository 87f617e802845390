package instance

import (
	"cmp"
	"encoding/json"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// maxKeptDefaults bounds what the node reads of a file that a guest has written. It is a judgement.
const maxKeptDefaults = 32 << 20

// dropOldWorkdir takes the old template's working folder out of the defaults that a rebase has kept, if an earlier agent wrote it there.
// It leaves a file that no agent would take up.
func dropOldWorkdir(root *os.File) error {
	how := &unix.OpenHow{
		Flags:   unix.O_RDWR | unix.O_NONBLOCK | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	}
	fd, err := unix.Openat2(int(root.Fd()), protocol.DefaultsFile, how)
	switch err {
	case nil:
	case unix.ENOENT, unix.ENOTDIR, unix.EISDIR, unix.ELOOP, unix.ENXIO, unix.EACCES:
		return nil
	default:
		return err
	}
	f := os.NewFile(uintptr(fd), protocol.DefaultsFile)
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(f, maxKeptDefaults))
	var kept protocol.KeptDefaults
	if err != nil || json.Unmarshal(text, &kept) != nil || kept.OnlyTold || kept.Workdir == "" {
		return err
	}
	kept.Workdir = ""
	text, _ = json.Marshal(kept) // Strings can always be encoded.
	_, err = f.WriteAt(text, 0)
	return cmp.Or(err, f.Truncate(int64(len(text))))
}
