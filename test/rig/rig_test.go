package rig

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

func TestEgressIsDeniedUnlessATestOpensIt(t *testing.T) {
	for _, open := range []bool{false, true} {
		// In place of torpor, echo prints its arguments and ends. The error quotes them.
		c := Cluster{Options: localcluster.Options{Program: "echo", Dir: t.TempDir()}, OpenEgress: open}
		err := c.Launch()
		if err == nil || !strings.Contains(err.Error(), "--watch-stdin") {
			t.Fatalf("the error does not show the arguments: %v", err)
		}
		Equal(t, "egress is denied", strings.Contains(err.Error(), "--deny-egress=0.0.0.0/0,::/0"), !open)
	}
}

func TestNoTestLaunchesAClusterWithoutTheRig(t *testing.T) {
	inspect := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		if strings.Contains(string(text), "cluster.Launch"+"(") {
			t.Errorf("%s starts a cluster whose guests could reach the internet: use rig.Cluster", path)
		}
		return err
	}
	for _, dir := range []string{"test", "cmd"} {
		Check(t, filepath.WalkDir(filepath.Join(Root, dir), inspect))
	}
}

func TestAPollerTriesAgainAndGivesUp(t *testing.T) {
	tries := 0
	Poller{Every: time.Millisecond, Limit: Patience}.Eventually(t, func() error {
		tries++
		if tries < 3 {
			return errors.New("not yet")
		}
		return nil
	})
	Equal(t, "tries", tries, 3)

	hasty := Poller{Every: time.Millisecond, Limit: 5 * time.Millisecond}
	Equal(t, "a condition that never holds was met", hasty.Until(func() bool { return false }), false)
}
