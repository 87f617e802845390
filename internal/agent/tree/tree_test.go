package tree

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestAFolderIsNotCopiedThroughALink(t *testing.T) {
	t.Chdir(t.TempDir())
	var stream bytes.Buffer
	if err := errors.Join(
		os.MkdirAll("from/p/util", 0o700), os.WriteFile("from/p/util/index.js", []byte("theirs"), 0o600),
		os.MkdirAll("to/p/lib", 0o700), os.WriteFile("to/p/lib/index.js", []byte("mine"), 0o600),
		os.Symlink("lib", "to/p/util"), Pack(&stream, "from/p", Whole),
	); err != nil {
		t.Fatal(err)
	}
	if err := Unpack(&stream, "from/p", "to"); err == nil {
		t.Error("a folder was copied onto a symlink")
	}
	if text, err := os.ReadFile("to/p/lib/index.js"); string(text) != "mine" {
		t.Errorf("the file behind the link holds %q: %v", text, err)
	}
}
