package roster_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func joinFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "join")
	storetest.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAJoinFileIsReadAsEditorsSaveIt(t *testing.T) {
	t.Parallel()
	want := roster.JoinFile{Cluster: "c0ffee", Servers: []actor.StoreServer{
		{Name: "a", Addr: "10.0.0.1:7440"}, {Name: "b", Addr: "b.internal:8000"}, {Name: "c", Addr: "[fd00::3]:7440"},
	}}
	const clean = "store a 10.0.0.1\n\n# rack 2\nstore b b.internal:8000 # large\n\tstore  c fd00::3\ncluster c0ffee\n"
	for _, text := range []string{clean, "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"), strings.TrimSpace(clean)} {
		if got, err := roster.ReadJoinFile(joinFile(t, text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

// A line that was passed over could be a server that a rebuild then overlooks.
func TestAJoinFileWithABadLineIsRefused(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"store a 10.0.0.1\nstore b\n":          "line 2",
		"store a 10.0.0.1\nstore a 10.0.0.2\n": "a second time",
		"cluster a\ncluster b\n":               "a second cluster",
		"\xff\xfes\x00":                        "UTF-8",
	} {
		if _, err := roster.ReadJoinFile(joinFile(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAnAmendedJoinFileKeepsTheOperatorsLines(t *testing.T) {
	t.Parallel()
	path := joinFile(t, "# rack 1\r\nstore a 10.0.0.1\r\nstore b 10.0.0.2")
	change := roster.JoinFile{Cluster: "c0ffee", Servers: []actor.StoreServer{{Name: "a", Addr: "10.0.0.9:7440"}}}
	storetest.Must(t, roster.AmendJoinFile(path, change))
	if got, _ := os.ReadFile(path); string(got) != "# rack 1\nstore b 10.0.0.2\nstore a 10.0.0.9:7440\ncluster c0ffee\n" {
		t.Errorf("the file is now %q", got)
	}
}
