package gvisor

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The guest has the only copy of its unsaved work, and whatever keeps it from being saved may pass.
func TestAGuestOutlivesSavesThatItsSandboxRefuses(t *testing.T) {
	g := newRig(t).boot()
	check(t, unix.Prlimit(g.sentry.pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 3}, nil))
	for try := range 310 {
		if _, err := g.Save(nil); !errors.Is(err, actor.ErrSaveRefused) || g.Err() != nil {
			t.Fatalf("save %d gave %v, and the guest's error is %v", try, err, g.Err())
		}
	}
}

func TestTheLargestGuestIsTheFirstToBeKilled(t *testing.T) {
	score := func(pid int) int {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid))
		check(t, err)
		n, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return n
	}
	r := newRig(t)
	small, large := r.boot(), r.boot()
	large.do("heap", 200, 1)
	eventually(t, "the large guest ranks first", func() bool { return score(large.sentry.pid) > score(small.sentry.pid) })
	if got := score(small.sentry.pid); got < 200 {
		t.Errorf("a small sandbox scores %d, so the node might go first", got)
	}
}

func TestAGuestHasOnlySoManyFaultsInFlight(t *testing.T) {
	r := newRig(t)
	r.spec.CPUs = 8
	g := r.boot()
	g.do("heap", 128, 1)
	saved := g.sleep()
	saved.memory.used = nil
	g = r.restore(saved)
	g.do("gather", 60)

	var mu sync.Mutex
	now, most := 0, 0
	count := func(n int) {
		mu.Lock()
		defer mu.Unlock()
		now += n
		most = max(most, now)
	}
	g.memory.intercept(func(string) error {
		count(1)
		defer count(-1)
		time.Sleep(400 * time.Millisecond) // a far store
		return nil
	})
	g.do("stampede")
	mu.Lock()
	defer mu.Unlock()
	if most > 32+4 { // the pager's own limit, and the sentry's sockets
		t.Errorf("%d loads were in flight at once", most)
	}
}
