package test

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/test/rig"
)

// filesUnder calls fn with the bytes of each regular file.
func filesUnder(t *testing.T, dir string, fn func(path string, data []byte)) {
	t.Helper()
	rig.Check(t, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			fn(path, data)
		}
		return err
	}))
}

func TestWhoeverHasTheDisksLearnsNothing(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	// Noise, since a compressor would hide text from a search.
	noise := make([]byte, 8192)
	rand.NewChaCha8([32]byte{1}).Read(noise)
	a.shell(`python3 -c "open('/key', 'wb').write(bytes.fromhex('` + hex.EncodeToString(noise) + `'))"`)
	for range 3 { // Each node's cache gets a copy.
		a.move()
		rig.Equal(t, "the file's size", a.shell("cat /key | wc -c").Output, "8192\n")
	}
	r.stopCleanly(t)
	var searched int
	filesUnder(t, r.Options.Dir, func(path string, data []byte) {
		searched += len(data)
		if bytes.Contains(data, noise[100:132]) {
			t.Errorf("%s shows the guest's file", path)
		}
	})
	if searched < 100<<20 {
		t.Errorf("only %d bytes were searched", searched)
	}
}

func TestAForgedPackIsRefused(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	store := r.Info().StoreDirs()[0]
	template := map[string]bool{}
	filesUnder(t, store, func(path string, _ []byte) { template[path] = true })
	a.call("/one").ok()
	a.pause(client.DropAll)

	// The forger changes a byte of every page, and mends the checksum that needs no key.
	sound := map[string][]byte{}
	filesUnder(t, store, func(path string, data []byte) {
		if template[path] {
			return
		}
		sound[path] = bytes.Clone(data)
		end := len(data) - 16
		for i := 100; i < end; i += 4096 {
			data[i]++
		}
		sum := xxh3.Hash128(data[:end]).Bytes()
		rig.Check(t, os.WriteFile(path, append(data[:end], sum[:]...), 0o600))
	})
	a.call("/two", "Torpor-Wait: 3s").refused(http.StatusServiceUnavailable, "not_delivered")
	for path, data := range sound {
		rig.Check(t, os.WriteFile(path, data, 0o600))
	}
	a.noted("one")

	// Nor does a node start with another secret, and take every pack for damaged.
	r.stopCleanly(t)
	rig.Check(t, os.WriteFile(localcluster.SecretPath(r.Options.Dir), []byte(trust.NewSecret()), 0o600))
	err := r.Launch()
	if err == nil || !strings.Contains(err.Error(), "another join secret") {
		t.Errorf("with another secret: %v", err)
	}
}
