package volume

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

type entry struct {
	tar.Header
	data string
}

func file(name, data string) entry {
	return entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(data))}, data}
}

func other(kind byte, name, target string) entry {
	return entry{Header: tar.Header{Typeflag: kind, Name: name, Linkname: target, Mode: 0o755}}
}

func folder(name string) entry           { return other(tar.TypeDir, name, "") }
func symlink(name, target string) entry  { return other(tar.TypeSymlink, name, target) }
func hardLink(name, target string) entry { return other(tar.TypeLink, name, target) }

func tarOf(entries ...entry) []byte {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, e := range entries {
		e.Format = tar.FormatPAX
		if err := w.WriteHeader(&e.Header); err != nil {
			panic(err)
		}
		io.WriteString(w, e.data)
	}
	w.Close()
	return buf.Bytes()
}

// unpacked builds an image, checks it, and mounts it.
func unpacked(t *testing.T, entries ...entry) *Volume {
	t.Helper()
	h, disk := newHost(t), new(volumetest.Disk)
	must(t, h.Build(t.Context(), disk, minSize, bytes.NewReader(tarOf(entries...))))
	disk.Fsck(t, minSize)
	return attach(t, h, disk, minSize)
}

func lstat(t *testing.T, name string) (st unix.Stat_t) {
	t.Helper()
	if err := unix.Lstat(name, &st); err != nil {
		t.Fatal(name, err)
	}
	return st
}

func TestBuildKeepsMetadata(t *testing.T) {
	defer unix.Umask(unix.Umask(0o077))
	when := time.Unix(1234567890, 123456789)
	entries := []entry{folder("home/"), file("home/suid", "x"), symlink("home/link", "suid"), other(tar.TypeFifo, "home/fifo", "")}
	modes := []uint32{unix.S_IFDIR | 0o3750, unix.S_IFREG | 0o6711, unix.S_IFLNK | 0o777, unix.S_IFIFO | 0o620}
	for i := range entries {
		e := &entries[i]
		e.Uid = 100000 + i
		e.Gid = 7 + i
		e.ModTime = when
		e.Mode = int64(modes[i] & 0o7777)
		e.PAXRecords = map[string]string{tarstream.XattrPrefix + "trusted.a": e.Name, tarstream.XattrPrefix + "com.apple.x": "y"}
	}
	capability := "\x01\x00\x00\x02\x00\x20" + strings.Repeat("\x00", 14)
	entries[1].PAXRecords[tarstream.XattrPrefix+"security.capability"] = capability
	sparse := strings.Repeat("\x00", 2*minSize) + "x" + strings.Repeat("\x00", 1<<20)
	v := unpacked(t, append(entries, hardLink("home/again", "./home/suid"), file("made/on/demand", sparse))...)

	xattr := func(name, attr string) string {
		buf := make([]byte, 100)
		n, err := unix.Lgetxattr(in(v, name), attr, buf)
		must(t, err)
		return string(buf[:n])
	}
	for i, e := range entries {
		st := lstat(t, in(v, e.Name))
		wrongOwner := int(st.Uid) != e.Uid || int(st.Gid) != e.Gid
		if st.Mode != modes[i] || wrongOwner || st.Mtim.Nano() != when.UnixNano() || xattr(e.Name, "trusted.a") != e.Name {
			t.Errorf("%s: %+v", e.Name, st)
		}
	}
	if xattr("home/suid", "security.capability") != capability {
		t.Error("the capability changed")
	}
	if lstat(t, in(v, "home/again")).Ino != lstat(t, in(v, "home/suid")).Ino {
		t.Error("the hard link is a copy")
	}
	for _, name := range []string{"made/on", "made/.."} {
		if mode := lstat(t, in(v)+"/"+name).Mode; mode != unix.S_IFDIR|0o755 {
			t.Errorf("%s has mode %o", name, mode)
		}
	}
	wantFile(t, in(v, "made/on/demand"), []byte(sparse))
}

func TestLaterEntriesReplaceEarlierOnes(t *testing.T) {
	v := unpacked(t,
		file("a", "old"), hardLink("a2", "a"), file("a", "new"), hardLink("a", "a"),
		file("b/c/d", "old"), folder("b/c"), file("b", "new"),
		file("e", "old"), folder("e"), file("e/f", "new"), folder("e"),
		file("target", "old"), symlink("g", "target"), file("g", "new"),
		folder("usr/bin"), symlink("bin", "usr/bin"), folder(tarstream.IfMissing("bin")), file("bin/sub/tool", "new"),
		symlink("app", "/srv/../opt/app"), file("app/main", "new"),
	)
	for _, name := range []string{"a", "b", "e/f", "g", "usr/bin/sub/tool", "opt/app/main"} {
		wantFile(t, in(v, name), []byte("new"))
	}
	wantFile(t, in(v, "a2"), []byte("old"))
	wantFile(t, in(v, "target"), []byte("old"))
}

func TestBuildAddsWhatAGuestNeeds(t *testing.T) {
	for _, entries := range [][]entry{
		{file("only", "")},
		{folder("tmp"), file("proc", ""), symlink("etc/resolv.conf", "/run/gone"), other(tar.TypeFifo, "etc/hosts", "")},
		{file("etc/hosts", "10.0.0.1 db\n"), file("etc/resolv.conf", "nameserver 8.8.8.8\n")},
		{file("etc/mtab", ""), file("etc/hostname", "")},
		{file("etc/mtab", ""), file("etc/hostname", "buildkitsandbox\n")},
	} {
		v := unpacked(t, entries...)
		for name, mode := range map[string]uint32{"tmp": 0o1777, "proc": 0o755, "dev": 0o755, "sys": 0o755} {
			if got := lstat(t, in(v, name)).Mode; got != unix.S_IFDIR|mode {
				t.Errorf("%s has mode %o", name, got)
			}
		}
		wantFile(t, in(v, "etc/resolv.conf"), []byte("nameserver "+network.HostIP.String()+"\n"))
		wantFile(t, in(v, "etc/hosts"), []byte("127.0.0.1\tlocalhost\n"+entries[0].data))
		wantFile(t, in(v, "etc/hostname"), []byte("localhost\n"))
		if target, err := os.Readlink(in(v, "etc/mtab")); target != "/proc/mounts" {
			t.Errorf("/etc/mtab leads to %q: %v", target, err)
		}
	}
}

func TestAHostileTarStaysInside(t *testing.T) {
	h := newHost(t)
	outside := t.TempDir()
	secret := filepath.Join(outside, "secret")
	must(t, os.WriteFile(secret, []byte("secret"), 0o600))
	before := [2]unix.Stat_t{lstat(t, outside), lstat(t, secret)}
	up := strings.Repeat("../", 20)

	for name, entries := range map[string][]entry{
		"dots":                   {file(up+secret, "x"), file("../unlinked/x", "x"), file("../x", "x")},
		"absolute":               {file(secret, "x")},
		"through a symlink":      {symlink("s", outside), file("s/secret", "x"), folder("s/new")},
		"through a relative one": {symlink("s", up+outside), file("s/secret", "x"), symlink("u", "../unlinked"), file("u/x", "x")},
		"onto a symlink":         {symlink("s", secret), file("s", "x"), symlink("d", outside), folder("d")},
		"a folder's times":       {folder("d"), folder("d/secret"), symlink("d", outside)},
		"hard link":              {hardLink("l", up+secret), file("l", "x")},
		"hard link by a symlink": {symlink("s", outside), hardLink("l", "s/secret")},
		"hard link to a symlink": {symlink("s", secret), hardLink("l", "s")},
		"magic link":             {symlink("s", "/proc/self/root"+outside), file("s/secret", "x")},
		"essentials":             {symlink("tmp", outside), symlink("etc/hosts", secret), symlink("etc/resolv.conf", secret)},
		"etc":                    {symlink("etc", outside)},
		"loop":                   {symlink("a", "b"), symlink("b", "a"), file("a/x", "x")},
		"root":                   {symlink(".", outside), file("secret", "x")},
		"device":                 {other(tar.TypeBlock, "disk", "")},
		"long name":              {file(strings.Repeat("n", 300), "x")},
		"deep":                   {file(strings.Repeat("n/", 5000)+"x", "x")},
	} {
		disk := new(volumetest.Disk)
		err := h.Build(t.Context(), disk, minSize, bytes.NewReader(tarOf(entries...)))
		if after := [2]unix.Stat_t{lstat(t, outside), lstat(t, secret)}; after != before {
			t.Fatalf("%s: reached the host", name)
		}
		if err != nil {
			if actor.CodeOf(err) != actor.BadRequest {
				t.Errorf("%s: %v", name, err)
			}
			continue
		}
		v := attach(t, h, disk, minSize)
		top, _ := os.ReadDir(in(v) + "/..")
		unlinked, _ := v.Unlinked.ReadDir(0)
		if len(top) != 3 || len(unlinked) != 0 {
			t.Errorf("%s: left root/, for %v and %v", name, top, unlinked)
		}
	}
}

func TestBuildSaysWhatIsWrong(t *testing.T) {
	h := newHost(t)
	whole := tarOf(file("a", strings.Repeat("a", 512)), file("b", strings.Repeat("\x00", 2048)))
	for _, c := range []struct {
		tar  []byte
		size int64
		want string
	}{
		{nil, minSize, "not a tar"},
		{[]byte("hello"), minSize, "not a tar"},
		{random(100 << 10), minSize, "not a tar"},
		{whole[:1024], minSize, "truncated"},
		{whole[:1100], minSize, "truncated"},
		{whole[:2000], minSize, "truncated"},
		{whole[:len(whole)-1024], minSize, "truncated"},
		{tarOf(file("big", string(random(minSize)))), minSize, "larger --disk"},
		{whole, 1 << 20, "--disk between"},
		{tarOf(file("a", ""), file("a/b", "")), minSize, `"a/b"`},
	} {
		err := h.Build(t.Context(), new(volumetest.Disk), c.size, bytes.NewReader(c.tar))
		if actor.CodeOf(err) != actor.BadRequest || !strings.Contains(err.Error(), c.want) {
			t.Errorf("a tar of %d bytes: got %v, want a bad request that says %q", len(c.tar), err, c.want)
		}
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := h.Build(ctx, new(volumetest.Disk), minSize, bytes.NewReader(whole)); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled build: %v", err)
	}
}
