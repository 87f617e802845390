package repair_test

import (
	"context"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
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
	r.repairUntilFilled(r.config(r.clients[0]))
}

// A backup, an export or a compaction may keep reads waiting on the link for as long as it lasts.
func TestAServerIsFilledWhileOlderBackgroundWorkWaitsForTheLink(t *testing.T) {
	r := newRig(t, 4, 10)
	r.replaceDisk(r.Servers[0])

	// The link lets one of these go each second, so they outlast the test.
	const reads = 200
	cfg := r.config(r.clients[0])
	cfg.Link = new(iopriority.Link)
	backup := iopriority.With(t.Context(), iopriority.Background)
	for range reads {
		go cfg.Link.Do(backup, store.UsualPack, func() error {
			<-backup.Done()
			return nil
		})
	}
	r.repairUntilFilled(cfg)
}

// Every read counts against repair's rate, so a needless one puts off the last copy.
func TestAskingWhetherAServerIsFilledDoesNotMultiplyItsRepair(t *testing.T) {
	r := newRig(t, 4, 300)
	r.replaceDisk(r.Servers[0])
	var lost int64
	for _, id := range r.live {
		if len(r.holders(id)) < 3 {
			lost++
		}
	}
	cfg := r.config(r.clients[0])
	cfg.Grace = time.Hour
	var reads atomic.Int64
	cfg.Check = func(data []byte) (actor.PackID, error) {
		reads.Add(1)
		return CheckPack(data)
	}
	asked := make(chan chan<- struct{})
	cfg.Asked = asked
	go func() {
		for {
			select {
			case asked <- make(chan struct{}):
			case <-t.Context().Done():
				return
			}
		}
	}()
	r.repairUntilFilled(cfg)
	// A repair reads three copies. The questions may read a pack of each volume, and those are fewer than the packs.
	// A put that went round a slow server leaves a pack to be moved, which takes four reads.
	if moved := r.stats.Trimmed.Load(); reads.Load() > 4*(lost+moved) {
		t.Errorf("%d lost copies and %d moves took %d reads", lost, moved, reads.Load())
	}
}

// repairUntilFilled runs one node's repair until it says that a server is filled, and checks that every pack then has its copies.
func (r *rig) repairUntilFilled(cfg repair.Config) {
	t := r.t
	filled := make(chan struct{})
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
	mu       sync.Mutex
	last     actor.StoreStarts
	recorded chan actor.StoreStarts
}

func (s *recordedStarts) FilledStarts(context.Context) (actor.StoreStarts, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.last), nil
}

func (s *recordedStarts) PutFilledStarts(ctx context.Context, starts actor.StoreStarts) error {
	s.mu.Lock()
	s.last = maps.Clone(starts)
	s.mu.Unlock()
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

// A server that starts again with the same keys has the same start, as one does whose machine is put back with its RAM.
func TestAStartComesOffTheRecordIfItsDiskGoesBack(t *testing.T) {
	r := newRig(t, 3, 5)
	starts := &recordedStarts{recorded: make(chan actor.StoreStarts)}
	cfg := r.config(r.clients[0])
	cfg.Starts = starts
	server, oldDisk := r.Servers[0], t.TempDir()
	server.Kill()
	Run(t, "cp", "-a", server.Config.Dir+"/.", oldDisk)
	server.Start()
	late := NewID()
	for _, s := range r.Servers {
		Eventually(t, func() error { return s.Put(t.Context(), late, Pack(late, 4096)) })
	}
	cfg.Dead = func(context.Context, actor.PackID) (bool, error) { return false, nil }
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	awaitRecord := func(hasServer bool) {
		for {
			select {
			case record := <-starts.recorded:
				if (record[server.Addr] != "") == hasServer {
					return
				}
			case <-ctx.Done():
				t.Fatalf("no record comes in which the server's start is there: %v", hasServer)
			}
		}
	}
	awaitRecord(true)

	server.Kill()
	Must(t, os.RemoveAll(server.Config.Dir))
	Run(t, "cp", "-a", oldDisk, server.Config.Dir)
	server.Start()
	awaitRecord(false)
	awaitRecord(true)
	if !server.Has(late) {
		t.Error("the start is recorded again while the server lacks a pack")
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

// No survey comes between the put and the setback, since none is due for an hour.
func TestACensusSeesThatAPutSinceTheLastSurveyIsUndone(t *testing.T) {
	r := newRig(t, 3, 5)
	server, oldDisk := r.Servers[0], t.TempDir()
	server.Kill()
	Run(t, "cp", "-a", server.Config.Dir+"/.", oldDisk)
	server.Start()
	starts := &recordedStarts{recorded: make(chan actor.StoreStarts, 100)}
	asked := make(chan chan<- struct{})
	cfg := r.config(r.clients[0])
	cfg.Starts = starts
	cfg.Asked = asked
	cfg.Census = &repair.Census{Store: r.clients[0]}
	cfg.Every = time.Hour
	cfg.ScrubPause = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { repair.Run(ctx, cfg) })
	for record := (actor.StoreStarts{}); record[server.Addr] == ""; {
		select {
		case record = <-starts.recorded:
		case asked <- make(chan struct{}):
		case <-ctx.Done():
			t.Fatal("the start was not recorded in time")
		}
	}
	late := NewID()
	for _, s := range r.Servers {
		Eventually(t, func() error { return s.Put(t.Context(), late, Pack(late, 4096)) })
	}

	server.Kill()
	Must(t, os.RemoveAll(server.Config.Dir))
	Run(t, "cp", "-a", oldDisk, server.Config.Dir)
	server.Start()
	Eventually(t, func() error { // The list of members does this.
		status, err := server.Status(t.Context())
		if err != nil {
			return err
		}
		return cfg.Census.NoteStatus(t.Context(), server.Name, status)
	})
	Eventually(t, func() error { return cfg.Census.CheckWhole(ctx) })
	if !server.Has(late) {
		t.Error("the store counts as whole, and a server lacks a pack")
	}
}

func TestACensusWithNoRepairNamesThePacksThatAreShort(t *testing.T) {
	r := newRig(t, 3, 5)
	census := &repair.Census{Store: r.st}
	Eventually(t, func() error { return census.CheckWhole(t.Context()) })
	short := NewID()
	for _, s := range r.Servers[:2] {
		Must(t, s.Put(t.Context(), short, Pack(short, 4096)))
	}
	if err := census.CheckWhole(t.Context()); err == nil || !strings.Contains(err.Error(), "1 packs have fewer than 3") {
		t.Errorf("with a pack on two servers, the census gives %v", err)
	}
}
