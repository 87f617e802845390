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
