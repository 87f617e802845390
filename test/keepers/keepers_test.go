// Package keepers tests the keepers of real store servers and of a real member, on real disks.
package keepers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

var must = storetest.Must

// start runs a member, and a store server in dir. Its keeper is the only one, so nothing hides what it loses.
func start(t *testing.T, dir string) (*nodelog.Client, *storetest.Server) {
	stores := storetest.NewCluster(t, 0)
	store := stores.Add(dir)
	store.Start()
	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: stores.Keys})
	must(t, err)
	t.Cleanup(func() { member.Close() })
	reg, err := registry.Connect(t.Context(), []string{member.Addr()}, stores.Keys, "", nil)
	must(t, err)
	defer reg.Close()
	cluster := reg.LogPlaces(stores.List())
	cluster.Lone = true
	return nodelog.NewClient(nodelog.Config{
		Node:    "node",
		TLS:     stores.Keys.TLS(),
		Cluster: func() nodelog.Cluster { return cluster },
		Logger:  storetest.Log(t),
	}), store
}

// A testLog counts the entries that have been acknowledged.
type testLog struct {
	*nodelog.Writer
	t            *testing.T
	client       *nodelog.Client
	acknowledged int
}

func open(t *testing.T, client *nodelog.Client) *testLog {
	t.Helper()
	w, err := client.Open(t.Context())
	must(t, err)
	t.Cleanup(w.Close)
	return &testLog{Writer: w, t: t, client: client}
}

// write appends entries of a size, one after another, until it has n more or one fails.
func (l *testLog) write(n, size int) error {
	for range n {
		if err := nodelog.Wait(l.t.Context(), l.Append(make([]byte, size)), l.Check()); err != nil {
			return err
		}
		l.acknowledged++
	}
	return nil
}

// checkKept seals the log on the store server alone.
func (l *testLog) checkKept() {
	l.t.Helper()
	log := l.Log()
	log.Anchors = []nodelog.Place{{Name: "a member that is gone"}}
	entries, err := l.client.Seal(l.t.Context(), log, nodelog.Proof{Rebuild: true})
	if err != nil || len(entries) < l.acknowledged {
		l.t.Errorf("the keeper acknowledged %d entries, and has %d: %v", l.acknowledged, len(entries), err)
	}
}

func (l *testLog) checkBroken(err error) {
	l.t.Helper()
	if !errors.Is(err, nodelog.ErrBroken) {
		l.t.Errorf("an append that should have failed: %v", err)
	}
}

// fill leaves no room on a folder's disk.
func fill(t *testing.T, dir string) (undo func()) {
	path := filepath.Join(dir, "filler")
	f, err := os.Create(path)
	must(t, err)
	defer f.Close()
	for err == nil {
		_, err = f.Write(make([]byte, 1<<20))
	}
	return func() { must(t, os.Remove(path)) }
}

func TestStoreServersAndMembersKeepLogs(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(fmt.Sprint(signal), func(t *testing.T) {
			t.Parallel()
			client, store := start(t, t.TempDir())
			log := open(t, client)
			must(t, log.write(10, 100))
			if signal == syscall.SIGSTOP {
				store.Freeze()
			} else {
				store.Stop(signal)
			}
			log.checkBroken(log.write(1, 100))
			store.Kill()
			store.Start()
			log.checkKept()
		})
	}
}

func TestAPowerCutLosesNothingThatAKeeperAcknowledged(t *testing.T) {
	t.Parallel()
	disk := storetest.NewDisk(t)
	client, store := start(t, disk.Dir)
	var logs []*testLog
	for _, size := range []int{100, 30_000} { // With the larger entries the files grow, and take turns.
		log := open(t, client)
		logs = append(logs, log)
		must(t, log.write(100, size))
		ended := make(chan error)
		go func() { ended <- log.write(1<<30, 100) }()
		disk.CutPower()
		log.checkBroken(<-ended)
		store.Kill()
		disk.RestorePower()
		store.Start()
		for _, log := range logs {
			log.checkKept()
		}
	}
}

func TestAKeeperWorksOnAFullDisk(t *testing.T) {
	t.Parallel()
	dir := storetest.SmallDisk(t, 64<<20)
	client, store := start(t, dir)
	makeRoom := fill(t, dir)
	kept := open(t, client)
	for range 20 { // This goes through both files several times.
		must(t, kept.write(1, 100))
		log := open(t, client)
		must(t, log.write(5, 25_000))
		client.Free(t.Context(), log.Log())
	}
	tooLong := open(t, client)
	tooLong.checkBroken(tooLong.write(100, 100_000))
	tooLong.checkKept()
	client.Free(t.Context(), tooLong.Log())
	must(t, kept.write(5, 25_000))

	makeRoom()
	must(t, kept.write(25, 100_000))
	store.Kill()
	store.Start()
	kept.checkKept()
}

func TestAKeeperTakesLargeLogsOnAFullDisk(t *testing.T) {
	t.Parallel()
	dir := storetest.SmallDisk(t, 64<<20)
	client, _ := start(t, dir)
	fill(t, dir)
	kept := open(t, client)
	writeAll := func() error {
		for range 20 {
			if err := kept.write(1, 100); err != nil {
				return err
			}
			log := open(t, client)
			if err := log.write(5, 100_000); err != nil {
				return err
			}
			client.Free(t.Context(), log.Log())
		}
		return kept.write(5, 100_000)
	}
	err := writeAll()
	if err != nil {
		kept.checkBroken(err)
	}
	knownbug.Expect(t, "KE-36", err)
	kept.checkKept()
}

func TestAKeeperAcknowledgesNoFailedSync(t *testing.T) {
	t.Parallel()
	below := storetest.SmallDisk(t, 128<<20)
	disk := storetest.NewDiskIn(t, below)
	client, store := start(t, disk.Dir)
	log := open(t, client)
	makeRoom := fill(t, below)
	log.checkBroken(log.write(300, 100_000))
	disk.CutPower()
	store.Kill()
	makeRoom()
	disk.RestorePower()
	store.Start()
	log.checkKept()
}

func TestALogIsWornWhenADiskThatItNeedsHangs(t *testing.T) {
	t.Parallel()
	disk := storetest.NewDisk(t)
	client, _ := start(t, disk.Dir)
	log := open(t, client)
	disk.Stall()
	log.Append([]byte("entry"))
	must(t, nodelog.Wait(t.Context(), log.Check())) // This sends the entry too, and waits for no disk.
	storetest.Eventually(t, func() error {
		select {
		case <-log.Worn():
			return nil
		default:
			return errors.New("the node has not been told to take other keepers")
		}
	})
}
