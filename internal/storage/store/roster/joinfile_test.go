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
	onlyCR := "# ours\r" + strings.ReplaceAll(clean, "\n", "\r")
	for _, text := range []string{clean, "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"), strings.TrimSpace(clean), onlyCR} {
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

func TestAJoinFileTakesOnlyAddressesThatCanBeDialled(t *testing.T) {
	t.Parallel()
	for _, address := range []string{
		"http://a:7440", "http://a", "a/", "10.0.0.1/24", "a,", "a,b", "a;", `"a"`, "root@a", "<host>", "$HOST", "*", "-a", "a..b", "7440",
		"a:74400", "a:0", "a:", ":7440", "a:http", "a:-1", "a:+1", "a:1:2", "a:7440,", "10.0.0", "10.0.0.256", "10.0.0.1.", "010.0.0.1",
		"224.0.0.1", "255.255.255.255", "[fd00::3", "fd00::3]", "[]", "a\u200b", "a\x00", "a\uff1a7440",
	} {
		if _, err := roster.ReadJoinFile(joinFile(t, "# ours\nstore a "+address)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gave %v", address, err)
		}
	}
	for _, address := range []string{
		"a", "node0", "10-0-0-1.pods.local.", "3f2a9c", "store_1:65535", "xn--bcher-kva.example", "[::1]", "[fe80::1%eth0]:1", "127.0.0.1",
		"0.0.0.0:7440", "[::]:7440", // `torpor cluster init` writes these for servers that were given such a --host.
	} {
		if _, err := roster.ReadJoinFile(joinFile(t, "store a "+address)); err != nil {
			t.Errorf("%q gave %v", address, err)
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
