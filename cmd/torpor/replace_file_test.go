package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileBehindASymlinkIsReplacedWholeOrNotAtAll(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "latest")
	if err := errors.Join(os.WriteFile(file, []byte("earlier"), 0o600), os.Symlink(file, link)); err != nil {
		t.Fatal(err)
	}
	replace := func(outcome error, want string) {
		t.Helper()
		err := replaceFile(link, func(w io.Writer) error {
			io.WriteString(w, "new")
			return outcome
		})
		if got, _ := os.ReadFile(file); !errors.Is(err, outcome) || string(got) != want {
			t.Errorf("the file has %q after the error %v, want %q", got, err, want)
		}
	}
	replace(errors.New("refused"), "earlier")
	replace(nil, "new")
}
