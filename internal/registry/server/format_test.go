package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// filesIn returns the checksum of each file below dir. That of a folder is zero.
func filesIn(dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		sums[path] = [sha256.Size]byte{}
		if err == nil && !entry.IsDir() {
			sums[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return sums
}

// A member of commit 9f51070 wrote the folder in testdata. It has a template, and an actor that has crashed once.
func TestAFolderInAnOldFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	members := map[string]map[string]string{
		"alone":        nil,
		"one of three": {"a": "127.0.0.1:1", "b": "127.0.0.1:2", "c": "127.0.0.1:3"},
	}
	for name, peers := range members {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			check(exec.Command("tar", "-xzf", "testdata/old-format.tar.gz", "--no-same-owner", "-C", dir).Run())
			before := filesIn(dir)

			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			m, err := Start(ctx, Config{Name: "a", Dir: dir, Peers: peers, PeerListen: "127.0.0.1:0", Keys: keys})
			if err == nil {
				check(m.Close())
			}
			if !errors.Is(err, logmark.ErrOldFormat) {
				t.Errorf("Start says %v, want %v", err, logmark.ErrOldFormat)
			}
			if !maps.Equal(filesIn(dir), before) {
				t.Error("the folder has changed")
			}
		})
	}
}
