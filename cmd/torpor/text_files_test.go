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
	const secret = "sixteen-characters-and-more"
	want, err := trust.New(secret)
	rig.Check(t, err)
	for _, text := range savedOnWindows(t, secret+"\n") {
		cmd := new(cobra.Command)
		cmd.SetIn(strings.NewReader(text))
		value, err := readSecretValue(cmd)
		rig.Check(t, err)
		rig.Equal(t, "the value for `secret set`", value, secret)

		keysOfFlag := secretFlag(cmd)
		rig.Check(t, cmd.Flags().Set("secret-file", fileWith(t, text)))
		keys, err := keysOfFlag()
		rig.Check(t, err)
		rig.Equal(t, "a key of --secret-file", string(keys.Derive("test")), string(want.Derive("test")))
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
