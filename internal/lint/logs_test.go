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
	for _, p := range packages(t) {
		for _, name := range p.GoFiles {
			path := filepath.Join(p.Dir, name)
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if found := other.Find(text); found != nil {
				t.Errorf(`%s: %s: call the field "error", or "actor"`, path, found)
			}
		}
	}
}
