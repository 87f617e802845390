// Package examples runs the Go and curl examples and the demo. It needs root, curl, and `make build rootfs`.
// The TypeScript one is run by test/e2b.
package examples

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// sh runs a script from the top of the repository, and returns its standard output.
func sh(t *testing.T, script string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = rig.Root
	cmd.Stderr = &stderr
	cmd.WaitDelay = time.Minute
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", script, err, out, &stderr)
	}
	return string(out)
}

func TestExamplesPrintWhatTheirReadmesSay(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, localcluster.Options{Workers: 2, Args: []string{"--lease", "1m"}})
	const env = `eval "$(bin/torpor env --dir "$1")"; `
	sh(t, env+sh(t, "grep 'template create' examples/README.md"), r.Dir())

	for name, script := range map[string]string{
		"curl": "examples/curl/tour.sh",
		// From another module, which can reach nothing in internal/ and may fetch nothing.
		"go": `top=$PWD; cp examples/go/main.go "$2"; cd "$2"; go mod init outsider
			go mod edit -require github.com/torpor-dev/torpor@v0.0.0 -replace github.com/torpor-dev/torpor="$top"
			GOPROXY=off go run .`,
	} {
		t.Run(name, func(t *testing.T) {
			readme, err := os.ReadFile(filepath.Join(rig.Root, "examples", name, "README.md"))
			if err != nil {
				t.Fatal(err)
			}
			want := strings.Split(string(readme), "```\n")[1]
			if got := sh(t, env+script, r.Dir(), t.TempDir()); got != want {
				t.Errorf("it printed\n%s\nbut its README says\n%s", got, want)
			}
		})
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	if out := sh(t, `exec examples/demo.sh --lease 1m "$1"`, rig.DenyEgress); !strings.Contains(out, "Every actor woke intact each time") {
		t.Errorf("the demo did not reach its end:\n%s", out)
	}
}
