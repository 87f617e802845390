// Package skip is the only way to skip a test that this machine cannot run. Without -v, `go test` prints "ok" for such a test.
// So each skip is also added to a file, which report.sh prints at the end of the make targets that run tests.
package skip

import (
	"fmt"
	"os"
	"testing"
)

// Loudly skips a test, and has the run say so. The reason names what this machine lacks.
func Loudly(t testing.TB, reason string) {
	t.Helper()
	if path := os.Getenv("SKIPPED_TESTS"); path != "" {
		if err := appendLine(path, t.Name()+": "+reason); err != nil {
			// The report must not fail a good run.
			t.Logf("report a skip: %v", err)
		}
	}
	t.Skip(reason)
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintln(file, line)
	return err
}
