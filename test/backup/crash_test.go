package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestABackupThatMayLackAnsweredWorkFails(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--checkpoint-every", "1h")
	id := s.actor("busy", "a")
	go s.api.Call(t.Context(), id, http.MethodPost, "sh", nil, []byte("echo begun >/proc/1/fd/1; sleep 1000"))
	soon.Until(func() bool { return strings.Contains(s.torpor("actor", "logs", id), "begun") })
	dest := rig.TempDir(t)
	s.refuses("may lack the latest work of actor "+id, "backup", "create", dest, "--dir", s.Dir())
	s.torpor("backup", "check", dest, "--secret-file", s.secret())
	s.torpor("actor", "delete", id)
}

func TestABackupHidesNoCrashFromAWebhook(t *testing.T) {
	t.Parallel()
	var told atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if event, _ := io.ReadAll(r.Body); strings.Contains(string(event), "actor.crashed") {
			told.Store(true)
		}
	}))
	defer webhook.Close()
	s := start(t, "", 1, "--checkpoint-every", "1h")
	s.torpor("webhook", "set", webhook.URL)
	id := s.actor("crashed", "a")
	rig.Check(t, s.Signal("node-1", syscall.SIGKILL))
	rig.Check(t, s.Restart("node-1"))
	poll := rig.Poller{Every: 100 * time.Millisecond, Limit: rig.Patience}
	dest := rig.TempDir(t)
	poll.Eventually(t, func() error {
		if out, err := s.try("backup", "create", dest, "--dir", s.Dir()); err != nil || strings.Contains(out, id) {
			return fmt.Errorf("the backup has not reached the actor: %v: %s", err, out)
		}
		return nil
	})
	poll.Eventually(t, func() error {
		if s.show(id).Rollbacks > 0 != told.Load() {
			return errors.New("the webhook has not been told of the rollback")
		}
		return nil
	})
}
