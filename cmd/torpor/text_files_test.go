package main

import (
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/sandbox/headerproxy"
	"github.com/torpor-dev/torpor/test/rig"
)

// savedOnWindows returns text as Notepad and PowerShell write it.
func savedOnWindows(t *testing.T, text string) []string {
	text = strings.ReplaceAll(text, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	rig.Check(t, err)
	return []string{text, "\uFEFF" + text, wide}
}

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	rig.Check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestASecretIsTheSameHoweverItWasSaved(t *testing.T) {
	t.Parallel()
	for _, text := range savedOnWindows(t, "key-654321\n") {
		cmd := new(cobra.Command)
		cmd.SetIn(strings.NewReader(text))
		value, err := readSecretValue(cmd)
		rig.Check(t, err)
		rig.Equal(t, "the value", value, "key-654321")
	}
}

// A cluster that was founded with a mark must still open its store.
func TestAJoinSecretKeepsItsMarkAndANewOneMayHaveNone(t *testing.T) {
	t.Parallel()
	for _, text := range savedOnWindows(t, "sixteen-characters-and-more\n")[1:] {
		cmd := new(cobra.Command)
		keysOfFlag := secretFlag(cmd)
		path := fileWith(t, text)
		rig.Check(t, cmd.Flags().Set("secret-file", path))
		keys, err := keysOfFlag()
		rig.Check(t, err)
		want, err := trust.New(strings.TrimSpace(text))
		rig.Check(t, err)
		rig.Equal(t, "a key of --secret-file", string(keys.Derive("test")), string(want.Derive("test")))
		if _, err := readNewSecret(path); err == nil || !strings.Contains(err.Error(), "byte order mark") {
			t.Errorf("as a new secret, %q gave %v", text, err)
		}
	}
}

func TestAnAuthorityIsReadHoweverItWasSaved(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	for _, text := range savedOnWindows(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))) {
		path := fileWith(t, text)
		rig.Check(t, client.New(server.URL, "token").TrustFile(path))
		_, err := headerproxy.LoadRoots(path)
		rig.Check(t, err)
	}
}

func TestABenchmarksReportIsReadHoweverItWasSaved(t *testing.T) {
	t.Parallel()
	for _, text := range savedOnWindows(t, "{}\n") {
		path := fileWith(t, text)
		shell{}.fails(t, "give what `torpor bench packed --json` prints", "sim", "compare", path, path)
	}
}
