package agent

import (
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// metadataPrefix begins the extended attributes that hold a file's metadata. E2B's users may read them by this name.
const metadataPrefix = "user.e2b."

// entryMaker describes files. It caches the names of owners, so each should serve only one call.
type entryMaker struct{ users, groups map[uint32]string }

func newEntryMaker() entryMaker { return entryMaker{map[uint32]string{}, map[uint32]string{}} }

func (d entryMaker) describe(path string) (*protocol.Entry, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	e := &protocol.Entry{
		Name:        filepath.Base(path),
		Path:        path,
		Size:        info.Size(),
		Mode:        uint32(info.Mode().Perm()),
		Permissions: info.Mode().String(),
		Owner:       d.user(stat.Uid),
		Group:       d.group(stat.Gid),
	}
	if t := info.ModTime().UTC(); t.Year() > 0 && t.Year() < 10000 {
		// JSON cannot hold any other year.
		e.Modified = t
	}
	switch info.Mode().Type() {
	case 0:
		e.Type = protocol.TypeFile
		e.Metadata = metadataOf(path)
	case fs.ModeDir:
		e.Type = protocol.TypeFolder
	case fs.ModeSymlink:
		e.Type = protocol.TypeSymlink
		e.IsSymlink = true
		e.SymlinkTarget, err = os.Readlink(path)
		if !filepath.IsAbs(e.SymlinkTarget) {
			e.SymlinkTarget = targetOf(path, e.SymlinkTarget)
		}
		// As at E2B, a link has the type and the mode of the file or the folder that it leads to.
		if target, err := os.Stat(path); err == nil && (target.IsDir() || target.Mode().IsRegular()) {
			e.Mode = uint32(target.Mode().Perm())
			e.Type = protocol.TypeFile
			if target.IsDir() {
				e.Type = protocol.TypeFolder
			}
			e.SymlinkTargetType = e.Type
		}
	}
	return e, err
}

// targetOf makes a link's relative target absolute, as E2B does. A client would otherwise resolve it from its home
// folder.
func targetOf(link, target string) string {
	if resolved, err := filepath.EvalSymlinks(link); err == nil {
		return resolved
	}
	return filepath.Join(filepath.Dir(link), target)
}

func (d entryMaker) user(id uint32) string {
	if d.users[id] == "" {
		d.users[id] = strconv.Itoa(int(id))
		if u, err := user.LookupId(d.users[id]); err == nil {
			d.users[id] = u.Username
		}
	}
	return d.users[id]
}

func (d entryMaker) group(id uint32) string {
	if d.groups[id] == "" {
		d.groups[id] = strconv.Itoa(int(id))
		if g, err := user.LookupGroupId(d.groups[id]); err == nil {
			d.groups[id] = g.Name
		}
	}
	return d.groups[id]
}

// metadataOf returns a file's metadata, without any that it cannot read.
func metadataOf(path string) (metadata map[string]string) {
	if size, _ := unix.Listxattr(path, nil); size <= 0 {
		return nil
	}
	chunk := bufferPool.Get().(*[32 << 10]byte)
	defer bufferPool.Put(chunk)
	size, _ := unix.Listxattr(path, chunk[:])
	metadata = map[string]string{}
	for name := range strings.SplitSeq(string(chunk[:max(size, 0)]), "\x00") {
		if key, ours := strings.CutPrefix(name, metadataPrefix); ours {
			if size, err := unix.Getxattr(path, name, chunk[:]); err == nil {
				metadata[key] = string(chunk[:size])
			}
		}
	}
	return metadata
}

// setMetadata replaces all of a file's metadata.
func setMetadata(path string, metadata map[string]string) error {
	for key := range metadataOf(path) {
		if err := unix.Removexattr(path, metadataPrefix+key); err != nil {
			return &fs.PathError{Op: "remove the metadata of", Path: path, Err: err}
		}
	}
	for key, value := range metadata {
		if err := unix.Setxattr(path, metadataPrefix+key, []byte(value), 0); err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "%s cannot hold the metadata %.60q: %v", path, key, err)
		}
	}
	return nil
}
