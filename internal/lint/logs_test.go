package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// docs/monitoring.md promises one name for each field.
func TestLogsCallAnErrorError(t *testing.T) {
	other := regexp.MustCompile(`(?i)log(\(\))?\.(Debug|Info|Warn|Error|With)\(.*, "(err|errors|cause|id|uid)", .*`)
	for _, pattern := range []string{"../../cmd/*/*.go", "../*/*.go", "../*/*/*.go"} {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			text, err := os.ReadFile(file)
			if found := other.Find(text); err != nil || found != nil {
				t.Errorf(`%s: %s (%v): call the field "error", or "actor"`, file, found, err)
			}
		}
	}
}
