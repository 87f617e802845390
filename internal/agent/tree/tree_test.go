package tree

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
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

func TestACopyIntoAnActorHasItsSourcesModesThoughAnEarlierOneWasCut(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	packed := func() *bytes.Buffer {
		var stream bytes.Buffer
		check(Pack(&stream, "p", Whole))
		return &stream
	}
	wantMode := func(name string, want fs.FileMode) {
		t.Helper()
		info, err := os.Stat(name)
		check(err)
		if got := info.Mode() &^ fs.ModeDir; got != want {
			t.Errorf("%s has the mode %v, want %v", name, got, want)
		}
	}
	check(os.MkdirAll("p/open", 0o700), os.Mkdir("to", 0o700), os.Mkdir("home", 0o700),
		os.WriteFile("p/key", nil, 0o644), os.WriteFile("p/run", nil, 0o644), os.WriteFile("p/zeros", make([]byte, 1<<20), 0o644))
	if UnpackInActor(io.LimitReader(packed(), 1<<19), "p", "to") == nil {
		t.Fatal("a copy that was cut has succeeded")
	}
	const stray = "to/p/.copy-4194304-WUWYBMG53NIQXL57ZBXVB4CJEX" // A copy that is killed leaves this. No process has that pid.
	check(os.WriteFile(stray, nil, 0o600), os.WriteFile("to/p/.copy-1-mine", nil, 0o600))

	modes := map[string]fs.FileMode{"p": 0o775, "p/open": 0o777 | fs.ModeSticky, "p/key": 0o600, "p/run": 0o755, "p/zeros": 0o666}
	for name, mode := range modes {
		check(os.Chmod(name, mode))
	}
	check(UnpackInActor(packed(), "p", "to"), UnpackInActor(packed(), ".", "home"))
	for name, mode := range modes {
		wantMode("to/"+name, mode)
	}
	wantMode("home", 0o700)
	wantMode("to/p/.copy-1-mine", 0o600)
	if _, err := os.Lstat(stray); err == nil {
		t.Error("a piece of the earlier copy is left")
	}
}
