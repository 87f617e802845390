package test

import (
	"bytes"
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

func TestARottenBitInAMembersDatabaseIsNeverServed(t *testing.T) {
	t.Parallel()
	ctx := rig.Context(t, 3*time.Minute)
	c := rig.Start(t, localcluster.Options{Nodes: 3, Workers: 1})
	api := c.Client(0).Retrying()
	rig.Check(t, rig.CreateProbeTemplate(ctx, api))
	rig.Check(t, api.CreateActor(ctx, "sound-name", "probe"))

	member := c.Info().Role(localcluster.RoleRegistry)[0]
	database := filepath.Join(member.Dir, "etcd", "member", "snap", "db")
	awaitSoundDatabase := func() {
		rig.Poller{Limit: time.Minute, Every: 100 * time.Millisecond}.Eventually(t, func() error {
			data, _ := os.ReadFile(database)
			if !bytes.Contains(data, []byte("sound-name")) || bytes.Contains(data, []byte("round-name")) {
				return errors.New("the member lacks the actor's true record")
			}
			return nil
		})
	}
	awaitSoundDatabase()
	rig.Check(t, c.Signal(member.Name, syscall.SIGTERM))
	rig.Check(t, c.Wait(ctx, member.Name))
	data, err := os.ReadFile(database)
	rig.Check(t, err)
	rig.Check(t, os.WriteFile(database, bytes.ReplaceAll(data, []byte("sound-name"), []byte("round-name")), 0o600))

	rig.Check(t, c.Restart(member.Name))
	rig.Check(t, c.Wait(rig.Context(t, time.Minute), member.Name))
	if log, _ := os.ReadFile(member.Log()); !strings.Contains(string(log), "database is damaged") {
		t.Error("the member did not say why it has stopped")
	}
	rig.Check(t, c.Restart(member.Name))
	rig.Check(t, c.Ready(ctx, member.Name))
	awaitSoundDatabase()
	_, err = api.Actor(ctx, "sound-name")
	rig.Check(t, err)
}
