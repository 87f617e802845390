package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestUpNamesAGuestThatHangsAndSavesItAtASecondSignal(t *testing.T) {
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	a.call("/boot").ok()
	a.send("/http/slow?say=delivered&sleep=3000")
	poll.Eventually(t, func() error {
		output, err := r.torpor(t, "actor", "logs", a.id)
		if err == nil && !strings.Contains(output, "delivered") {
			return errors.New("the request has not reached the guest")
		}
		return err
	})
	up := r.Info().PID
	rig.Check(t, syscall.Kill(up, syscall.SIGINT))
	for ctx := rig.Context(t, time.Minute); ; time.Sleep(100 * time.Millisecond) {
		rig.Check(t, ctx.Err())
		said, _ := os.ReadFile(filepath.Join(r.Dir(), "up.log")) // The next turn reads it again.
		if strings.Contains(string(said), a.id+" has a request that has not begun its response") {
			break
		}
	}
	rig.Check(t, r.Stop()) // This is the second signal.
	rig.Check(t, r.Launch())
	a.connect()
	rig.Equal(t, "its rollbacks", a.status().Rollbacks, 0)
}
