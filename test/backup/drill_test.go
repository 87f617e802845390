package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/backup"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestARestoredClusterHoldsTimersExpiriesAndWebhooksUntilItsRelease(t *testing.T) {
	t.Parallel()
	var told atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if event, _ := io.ReadAll(r.Body); strings.Contains(string(event), "of-the-drill") {
			told.Store(true)
		}
	}))
	defer webhook.Close()
	s := start(t, "", 1)
	s.torpor("webhook", "set", webhook.URL)
	lasting := s.actor("lasting")
	s.torpor("actor", "expire", lasting, "100h")
	expires := s.show(lasting).Expires
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	rig.Check(t, s.Stop())

	r := s.restore(dest, 1)
	rig.Equal(t, "the expiry", r.show(lasting).Expires.String(), expires.String())
	id := r.actor("of-the-drill", "a?header=Torpor-Timer:soon=1ms")
	r.torpor("actor", "expire", lasting, "1s")
	rig.Check(t, r.Stop())
	r = start(t, r.Dir(), 1)
	done := func() string {
		_, err := r.api.Actor(t.Context(), lasting)
		return fmt.Sprint(!strings.Contains(r.torpor("actor", "timers", id), "soon"), client.Code(err) == client.NotFound, told.Load())
	}
	time.Sleep(3 * time.Second) // A node looks for timers and events four times a second.
	rig.Equal(t, "whether the timer, the expiry and the webhook have acted", done(), "false false false")
	saysSo := func() bool { return strings.Contains(r.torpor("status"), "backup release") }
	rig.Equal(t, "whether the status says so", saysSo(), true)

	r.torpor("backup", "release", "--dir", r.Dir())
	rig.Equal(t, "whether it still does", saysSo(), false)
	soon.Eventually(t, func() error {
		if acted := done(); acted != "true true true" {
			return errors.New("whether the timer, the expiry and the webhook have acted: " + acted)
		}
		return nil
	})
}

func TestADrillsBackupsDisplaceNoneOfTheOriginals(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	dest := rig.TempDir(t)
	inDest := func(verb string, flags ...string) []string {
		return append([]string{"backup", verb, dest, "--secret-file", s.secret()}, flags...)
	}
	list := func() (all []backup.Summary) {
		rig.Check(t, json.Unmarshal([]byte(s.torpor(inDest("list", "--json")...)), &all))
		return all
	}
	backUp := func(of site) { s.torpor("backup", "create", dest, "--dir", of.Dir()) }
	backUp(s)
	drill := s.restore(dest, 1)
	time.Sleep(time.Second) // Names count seconds.
	backUp(drill)
	s.refuses("choose with --backup", inDest("restore", "--dir", rig.TempDir(t))...)
	s.torpor("backup", "release", "--dir", drill.Dir()) // From here on, only the original's later backup shows that it is a drill.
	backUp(s)
	backUp(drill)
	backUp(drill)
	all := slices.Delete(list(), 1, 2)

	s.torpor(inDest("prune", "--keep", "1")...)
	rig.Equal(t, "the backups that a prune keeps", fmt.Sprint(list()), fmt.Sprint([]backup.Summary{all[1], all[3]}))
	s.refuses("choose with --backup", inDest("restore", "--dir", rig.TempDir(t))...)
	s.refuses("no backup is of", inDest("prune", "--keep", "1", "--abandon", "misspelt")...)
	s.torpor(inDest("prune", "--keep", "1", "--abandon", all[3].Line())...)
	s.refuses("no whole backup", inDest("prune", "--keep", "1", "--abandon", backup.Original)...)
	rig.Equal(t, "the backups without the drill's", fmt.Sprint(list()), fmt.Sprint(all[1:2]))
	s.torpor(inDest("restore", "--dir", rig.TempDir(t))...)
}
