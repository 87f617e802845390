package tree

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestAFileThatIsReplacedAfterItWasListedIsCopiedWhole(t *testing.T) {
	for _, version := range []string{"short", "much longer than the old one"} {
		path := filepath.Join(t.TempDir(), "state")
		must(t, os.WriteFile(path, []byte("the old version"), 0o644))
		listed, err := os.Lstat(path)
		must(t, err, os.WriteFile(path+".new", []byte(version), 0o600), os.Rename(path+".new", path))

		var stream bytes.Buffer
		p := packer{out: tar.NewWriter(&stream)}
		must(t, p.pack(path, ".", listed), p.out.Close())
		entries := tar.NewReader(&stream)
		h, err := entries.Next()
		must(t, err)
		if got, _ := io.ReadAll(entries); string(got) != version || h.Mode != 0o600 {
			t.Errorf("%q was copied as %q, with the mode %o", version, got, h.Mode)
		}
	}
}

// tripwire is a buffer that calls a function once it has been given some text.
type tripwire struct {
	stream bytes.Buffer
	text   string
	then   func()
}

func (w *tripwire) Write(p []byte) (int, error) {
	if string(p) == w.text {
		w.then()
	}
	return w.stream.Write(p)
}

func TestAFileWithTheInodeOfADeletedOneKeepsItsContents(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.MkdirAll("in/build", 0o755), os.Mkdir("in/src", 0o755), os.WriteFile("in/build/app", []byte("old"), 0o644))
	must(t, os.Link("in/build/app", "elsewhere"))
	old, err := os.Stat("elsewhere")
	must(t, err)
	// Only a rename is sure to reuse an inode. A package manager gives all its files one time, and links each.
	w := &tripwire{text: "old", then: func() {
		must(t, os.Rename("in/build/app", "in/src/a.c"), os.WriteFile("in/src/a.c", []byte("new"), 0o644))
		must(t, os.Chtimes("in/src/a.c", old.ModTime(), old.ModTime()))
	}}
	must(t, Pack(w, "in", Whole))
	must(t, Unpack(&w.stream, "out", "out"))
	if got, err := os.ReadFile("out/src/a.c"); string(got) != "new" {
		t.Errorf("the new file was copied as %q: %v", got, err)
	}
}

func TestAFileIsCopiedOnlyIfWhatWasReadIsStillInIt(t *testing.T) {
	const part = 32 << 10 // io.Copy writes so much at a time.
	old := strings.Repeat("a", part) + strings.Repeat("b", part)
	for version, isCopied := range map[string]bool{strings.Repeat("n", 2*part+1): false, old + "appended": true} {
		t.Chdir(t.TempDir())
		must(t, os.WriteFile("in", []byte(old), 0o600))
		w := &tripwire{text: old[:part], then: func() { must(t, os.WriteFile("in", []byte(version), 0o600)) }}
		packing, unpacking := Pack(w, "in", Whole), Unpack(&w.stream, "out", "out")
		got, missing := os.ReadFile("out")
		if (packing == nil) != isCopied || (missing == nil) != isCopied || isCopied && string(got) != old {
			t.Errorf("after a save of %.5q, the copy has %d bytes: %v, %v", version, len(got), packing, unpacking)
		}
	}
}
