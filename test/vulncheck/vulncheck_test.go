// Package vulncheck tests `make vulncheck` against a made-up database. It needs `make test-tools`.
package vulncheck

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func vulncheck(database string) (string, error) {
	out, err := exec.Command("../../third_party/govulncheck/check.sh", "../../build/govulncheck", database).CombinedOutput()
	return string(out), err
}

// database says that every version of some packages, given by module, is vulnerable.
func database(t *testing.T, packages map[string]string) string {
	const entry = `{"id": %q, "modified": "2020-01-01T00:00:00Z", "summary": "Made up", "database_specific": {}, "affected": [{
		"package": {"name": %q, "ecosystem": "Go"}, "ranges": [{"type": "SEMVER", "events": [{"introduced": "0"}]}],
		"ecosystem_specific": {"imports": [{"path": %q}]}}]}`
	dir := t.TempDir()
	for module, pkg := range packages {
		id := "MADE-UP-" + filepath.Base(pkg)
		if err := os.WriteFile(filepath.Join(dir, id+".json"), fmt.Appendf(nil, entry, id, module, module+pkg), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return "file://" + dir
}

func TestEachProgramIsChecked(t *testing.T) {
	out, err := vulncheck(database(t, map[string]string{
		"github.com/hanwen/go-fuse/v2": "/fuse", "gvisor.dev/gvisor": "/runsc/boot", "github.com/seaweedfs/seaweedfs": "/weed/storage",
	}))
	if err == nil || !strings.Contains(out, "MADE-UP-fuse") ||
		!strings.Contains(out, "MADE-UP-boot") || !strings.Contains(out, "MADE-UP-storage") {
		t.Errorf("got %v:\n%.3000s", err, out)
	}
}

func TestNoFindingPasses(t *testing.T) {
	out, err := vulncheck(database(t, map[string]string{"example.com/unused": "/a"}))
	if err != nil || strings.Count(out, "No vulnerabilities found") != 3 {
		t.Errorf("got %v:\n%.3000s", err, out)
	}
}

func TestAMissingDatabaseFails(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	if out, err := vulncheck(server.URL); err == nil || !strings.Contains(out, "NOT CHECKED") {
		t.Errorf("got %v:\n%.3000s", err, out)
	}
}
