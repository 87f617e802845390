package upgrade

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// The backup begins in one format, and copies the registry in the next. An old program must not read it, or prune beside it.
func TestABackupAcrossTheSwitchHasTheNextFormat(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, old: filepath.Dir(rig.Program), new: filepath.Dir(rig.InstallNext(t))}
	c.Options = localcluster.Options{Program: rig.Program, Nodes: 2, Workers: 2, Args: args}
	c.Start(t)
	rig.Check(t, rig.CreateProbeTemplate(t.Context(), c.Client(0)))
	rig.Check(t, c.Stop())
	c.startNew()
	rig.Check(t, has(c.torpor("status"), "You can still go back"))

	// A backup waits for this request before it copies the registry.
	c.torpor("actor", "create", "stuck", "--template", "probe")
	go c.Client(0).Do(t.Context(), "POST", guest("stuck", "/timers/stuck"), rig.Header("Torpor-Wait: 2m", "Idempotency-Key: k-0"), nil)
	poll.Eventually(t, func() error { return has(c.torpor("actor", "logs", "stuck"), "the call is stuck") })
	dest, created := rig.TempDir(t), make(chan error, 1)
	go func() {
		_, err := c.try(c.Options.Program, "", "backup", "create", dest, "--dir", c.Dir())
		created <- err
	}()
	poll.Eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(dest, "catalog", "*")); len(files) == 0 {
			return errors.New("the backup has not begun")
		}
		return nil
	})
	c.torpor("upgrade", "finish")
	c.torpor("actor", "create", "late", "--template", "probe")
	c.ok("POST", guest("late", "/"), "", nil, "Torpor-Durable: true")
	c.ok("DELETE", "/v1/actors/stuck", "", nil)
	rig.Check(t, <-created)

	secret := filepath.Join(c.Dir(), "secret")
	c.torpor("backup", "check", dest, "--secret-file", secret)
	_, err := c.try(rig.Program, "", "backup", "list", dest, "--secret-file", secret)
	rig.Check(t, has(fmt.Sprint(err), actor.ErrTooNew.Error()))
}
