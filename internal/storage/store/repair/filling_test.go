package repair_test

import (
	"context"
	"maps"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// replaceDisk starts a server again on an empty disk, and marks it as it would mark itself.
func (r *rig) replaceDisk(s *Server) {
	s.Kill()
	Must(r.t, os.RemoveAll(s.Config.Dir))
	s.Start()
	s.Filling = "mark"
	r.announce()
}

// A pack that has only a bad copy must not keep the mark on for good.
func TestAServerIsFilledOnceEveryPackThatCanBeCopiedHasThreeCopies(t *testing.T) {
	r := newRig(t, 4, 60)
	Must(t, r.Servers[1].Put(t.Context(), NewID(), []byte("this is no pack")))
	r.replaceDisk(r.Servers[0])
	r.repairUntilFilled(new(iopriority.Link))
}

// A backup, an export or a compaction may keep reads waiting on the link for as long as it lasts.
func TestAServerIsFilledWhileOlderBackgroundWorkWaitsForTheLink(t *testing.T) {
	r := newRig(t, 4, 10)
	r.replaceDisk(r.Servers[0])

	// The link lets one of these go each second, so they outlast the test.
	const reads = 200
	link := new(iopriority.Link)
	backup := iopriority.With(t.Context(), iopriority.Background)
	for range reads {
		go link.Do(backup, store.UsualPack, func() error {
			<-backup.Done()
			return nil
		})
	}
	r.repairUntilFilled(link)
}

// repairUntilFilled runs one node's repair until it says that a server is filled, and checks that every pack then has its copies.
func (r *rig) repairUntilFilled(link *iopriority.Link) {
	t := r.t
	filled := make(chan struct{})
	cfg := r.config(r.clients[0])
	cfg.Link = link
	cfg.ScrubPause = time.Hour
	var once sync.Once
	cfg.Filled = func(context.Context, actor.StoreServer) error {
		once.Do(func() {
			for _, id := range r.live {
				if n := len(r.holders(id)); n < 3 {
					t.Errorf("the server counts as filled while pack %s has %d copies", id, n)
				}
			}
			close(filled)
		})
		return nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	select {
	case <-filled:
	case <-ctx.Done():
		t.Error("the server never counts as filled")
	}
}

// The mark would go with the server.
func TestAFillingServerDoesNotRetireWhileItsLostCopiesAreMissing(t *testing.T) {
	r := newRig(t, 4, 20)
	leaving := r.holders(r.live[0])[0]
	leaving.Retiring = true
	r.replaceDisk(leaving)
	if left, err := repair.Remaining(t.Context(), r.st, leaving.Name); left == 0 && err == nil {
		t.Error("the server may be removed, though packs are short of the copies that it lost")
	}
}

// recordedStarts is a repair.Starts that passes each new record on.
type recordedStarts struct {
	last     actor.StoreStarts
	recorded chan actor.StoreStarts
}

func (s *recordedStarts) FilledStarts(context.Context) (actor.StoreStarts, error) { return s.last, nil }

func (s *recordedStarts) PutFilledStarts(ctx context.Context, starts actor.StoreStarts) error {
	s.last = maps.Clone(starts)
	select {
	case s.recorded <- starts:
	case <-ctx.Done():
	}
	return nil
}

// No review is due for an hour, and the node looks only when it is asked. So the look must also do the repairs.
func TestAStartIsRecordedOnceTheCopiesThatItLackedAreBack(t *testing.T) {
	r := newRig(t, 4, 20)
	starts := &recordedStarts{recorded: make(chan actor.StoreStarts)}
	asked := make(chan chan<- struct{})
	cfg := r.config(r.clients[0])
	cfg.Starts = starts
	cfg.Asked = asked
	cfg.Every = time.Hour
	cfg.ScrubPause = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	nextRecord := func() actor.StoreStarts {
		for {
			select {
			case record := <-starts.recorded:
				return record
			case asked <- make(chan struct{}):
			case <-ctx.Done():
				t.Fatal("the starts are never recorded")
			}
		}
	}
	first := nextRecord()

	old := r.holders(r.live[0])[0]
	for _, id := range r.live {
		_, err := old.Delete(ctx, id)
		Must(t, err)
	}
	old.Kill()
	keys, err := trust.New(r.Keys.Secret()) // Each process has a certificate of its own.
	Must(t, err)
	old.Config.Keys = keys
	old.Start()
	if nextRecord()[old.Addr] == first[old.Addr] {
		t.Error("two starts of a server have one name")
	}
	for _, id := range r.live {
		if n := len(r.holders(id)); n < 3 {
			t.Errorf("the start is recorded while pack %s has %d copies", id, n)
		}
	}
}

// There are only three addresses, so the packs cannot be moved off the one that has two names.
func TestEitherNameOfOneAddressCanBeRetired(t *testing.T) {
	r := newRig(t, 3, 5)
	for _, name := range []string{"a-lost-server", "the-lost-server"} {
		lost := actor.StoreServer{Name: name, Addr: r.Servers[0].Addr, Retiring: true}
		r.st.SetServers(append(r.List(), lost))
		if left, err := repair.Remaining(t.Context(), r.st, name); left != 0 || err != nil {
			t.Errorf("%d packs still need %s: %v", left, name, err)
		}
	}
}
