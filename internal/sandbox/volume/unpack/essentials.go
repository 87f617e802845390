package unpack

import (
	"archive/tar"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// addEssentials adds what a container runtime would provide, and images therefore lack.
func (u *unpacker) addEssentials() error {
	now := time.Now()
	for _, name := range tarstream.EssentialFolders {
		header := &tar.Header{Typeflag: tar.TypeDir, Name: tarstream.IfMissing(name), Mode: 0o755, ModTime: now}
		if err := u.add(header, nil); err != nil {
			return err
		}
	}
	tmp, err := u.open("/tmp", unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return explain("/tmp", err)
	}
	defer unix.Close(tmp)
	if err := unix.Fchmod(tmp, 0o1777); err != nil {
		return explain("/tmp", err)
	}

	write := func(name, text string) error {
		header := &tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(text)), ModTime: now}
		return u.add(header, strings.NewReader(text))
	}
	if hosts := u.readText("/etc/hosts"); !slices.Contains(strings.Fields(hosts), "localhost") {
		if err := write("/etc/hosts", "127.0.0.1\tlocalhost\n"+hosts); err != nil {
			return err
		}
	}
	// An image's own file names the machine that built it.
	if err := write("/etc/hostname", "localhost\n"); err != nil {
		return err
	}
	if err := u.add(&tar.Header{Typeflag: tar.TypeSymlink, Name: "/etc/mtab", Linkname: "/proc/mounts", ModTime: now}, nil); err != nil {
		return err
	}
	return write("/etc/resolv.conf", "nameserver "+network.HostIP.String()+"\n")
}

// readText returns the start of a regular file, or nothing.
func (t tree) readText(name string) string {
	fd, err := t.open(name, unix.O_RDONLY|unix.O_NONBLOCK) // It may be a FIFO.
	if err != nil {
		return ""
	}
	f := os.NewFile(uintptr(fd), name)
	defer f.Close()
	if info, err := f.Stat(); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	text, _ := io.ReadAll(io.LimitReader(f, 16<<20))
	return string(text)
}
