package release

import (
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestTheCommandLineBuildsForOtherSystems(t *testing.T) {
	t.Parallel()
	for _, system := range []string{"GOOS=darwin GOARCH=arm64", "GOOS=windows GOARCH=amd64"} {
		must(t, rig.Root, system+" go build -o /dev/null ./cmd/torpor")
	}
}
