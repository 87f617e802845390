package roster_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestTheNewestListOutlastsAnEmptyRegistry(t *testing.T) {
	older := []actor.StoreServer{{Name: "a", Addr: "10.0.0.1:7440"}}
	newer := []actor.StoreServer{older[0], {Name: "b", Addr: "10.0.0.2:7440", Retiring: true}}
	behind := t.TempDir()
	current := t.TempDir()
	damaged := t.TempDir()
	Must(t, roster.Save(behind, older))
	Must(t, roster.Save(current, newer))
	Must(t, roster.Save(current, nil))
	Must(t, os.WriteFile(filepath.Join(damaged, "store-servers.json"), []byte("{"), 0o600))

	got := roster.Newest(damaged, current, behind, t.TempDir())
	if !slices.Equal(got, newer) {
		t.Errorf("got %v, want %v", got, newer)
	}
	if _, err := roster.Load(damaged); err == nil {
		t.Error("a damaged file passed for an empty list")
	}
}
