package localcluster

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestALogIsRotatedUnderARunningProcess(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "log")
	cat := exec.Command("cat")
	input, err := cat.StdinPipe()
	storetest.Must(t, err)
	c, err := spawn(cat, path)
	storetest.Must(t, err)
	defer func() {
		input.Close()
		<-c.exited
	}()
	read := func(path string) string {
		data, _ := os.ReadFile(path)
		return string(data)
	}
	for _, step := range []struct{ line, beforeRotation, log, older string }{
		{"one\n", "one\n", "one\n", ""},
		{"two\n", "one\ntwo\n", "", "one\ntwo\n"},
		{"3\n", "3\n", "3\n", "one\ntwo\n"},
		{"four\n", "3\nfour\n", "", "3\nfour\n"},
	} {
		_, err := io.WriteString(input, step.line)
		storetest.Must(t, err)
		storetest.Must(t, poll(t.Context(), func() (bool, error) { return len(read(path)) >= len(step.beforeRotation), nil }))
		storetest.Must(t, rotate(path, 6))
		if read(path) != step.log || read(path+".1") != step.older {
			t.Fatalf("after %q, the log has %q, and the older one %q", step.line, read(path), read(path+".1"))
		}
	}
}
