package unpack

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/skip"
)

const (
	others = "-----BEGIN CERTIFICATE-----\nothers\n"
	ours   = "-----BEGIN CERTIFICATE-----\nours\n"
)

// addAuthority adds ours to the tree in dir, and returns the variables.
func addAuthority(t *testing.T, dir string, env ...string) []string {
	t.Helper()
	if os.Getuid() != 0 {
		skip.Loudly(t, "only root can give files to root")
	}
	root, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	env, err = Authority(t.Context(), root, []byte(ours), env)
	if err != nil {
		t.Fatal(err)
	}
	return env
}

func writeOthers(t *testing.T, path string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(others), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestTheAuthorityIsAddedOnceToEachBundle(t *testing.T) {
	dir := t.TempDir()
	files := []string{"/etc/pki/tls/certs/ca-bundle.crt", "/own.pem"}
	for _, name := range files {
		writeOthers(t, dir+name)
	}
	env := addAuthority(t, dir, "SSL_CERT_FILE=/own.pem")
	env = addAuthority(t, dir, env...)
	if want := []string{"SSL_CERT_FILE=/own.pem", "REQUESTS_CA_BUNDLE=" + files[0]}; !slices.Equal(env, want) {
		t.Errorf("the variables are %q", env)
	}
	for _, name := range files {
		if text, _ := os.ReadFile(dir + name); !strings.HasPrefix(string(text), others) || strings.Count(string(text), ours) != 1 {
			t.Errorf("%s has %q", name, text)
		}
	}
}

func TestABundleOutsideTheTreeIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	outside := filepath.Join(t.TempDir(), "host.pem")
	writeOthers(t, outside)
	writeOthers(t, dir+"/etc/ssl/unrelated.pem")
	if err := os.Symlink(outside, dir+"/etc/ssl/cert.pem"); err != nil {
		t.Fatal(err)
	}
	own := "NODE_EXTRA_CA_CERTS=../../../../../.." + outside
	if env := addAuthority(t, dir, own); !slices.Equal(env, []string{own}) {
		t.Errorf("a tree with no bundle got the variables %q", env)
	}
	if text, _ := os.ReadFile(outside); string(text) != others {
		t.Errorf("the host's file has %q", text)
	}
}
