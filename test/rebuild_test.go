package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

// scrubbingHard has the collector and the scrubber hardly rest, so that they soon delete whatever they take for garbage.
var scrubbingHard = append([]string{"--hurry", "--node-memory", "1GiB"}, rarely...)

// scrubbedWithin is several of a hurried scrubber's passes over a small store.
const scrubbedWithin = 4 * time.Second

// confirmed is what a cluster has told its clients, most of it after a copy was made of the registry's disks.
type confirmed struct {
	t       *testing.T
	cluster *testCluster

	old, deleted, neverRan, late, fork, ofSnapshot *actor
	kept, revoked                                  client.Token
	snapshot                                       string
	sleptAt                                        uint64 // sleptAt is the checkpoint of ofSnapshot.
	unsaved, last                                  reply
}

// beforeTheCopy does what an old disk will remember.
func beforeTheCopy(t *testing.T, r *testCluster) *confirmed {
	c := &confirmed{t: t, cluster: r, old: r.actor(t, probe), deleted: r.actor(t, probe)}
	c.old.call("/one", "Torpor-Durable: true").ok()
	c.deleted.call("/one", "Torpor-Durable: true").ok()
	c.revoked = c.newToken()
	return c
}

func (c *confirmed) newToken() client.Token {
	token, err := c.cluster.Client(0).CreateToken(c.t.Context(), client.Scope{Read: true}, 0, "")
	rig.Check(c.t, err)
	return token
}

func (c *confirmed) actors() []*actor {
	return slices.DeleteFunc([]*actor{c.old, c.deleted, c.neverRan, c.late, c.fork, c.ofSnapshot}, func(a *actor) bool { return a == nil })
}

func (c *confirmed) reconnect() {
	for _, a := range c.actors() {
		a.connect()
	}
}

// afterTheCopy does what an old disk will forget. It ends with a durable answer, and the caller kills the cluster at once.
func (c *confirmed) afterTheCopy() {
	t, r := c.t, c.cluster
	c.reconnect()
	c.deleted.delete()
	rig.Check(t, r.Client(0).RevokeToken(t.Context(), c.revoked.ID))
	c.kept = c.newToken()
	c.neverRan = r.actor(t, probe)

	c.late = r.actor(t, probe)
	c.late.setTimers("tomorrow=24h")
	c.fork = c.late.fork()
	c.snapshot = rig.NewName("snapshot")
	_, err := r.Client(0).Snapshot(t.Context(), c.late.id, c.snapshot)
	rig.Check(t, err)
	c.ofSnapshot = r.actorOf(t, c.snapshot)
	c.ofSnapshot.call("/own", "Torpor-Durable: true").ok()
	c.sleptAt = c.ofSnapshot.pause(client.DropNothing) // If it were left running, it could rightly be saved again.

	c.unsaved = c.late.call("/unsaved", "Idempotency-Key: unsaved").ok()
	c.last = c.old.call("/two", "Torpor-Durable: true", "Idempotency-Key: two").ok()
}

// holds checks that a rebuilt cluster stands by all of it.
func (c *confirmed) holds() {
	t, r := c.t, c.cluster
	c.reconnect()

	c.old.call("/three", fmt.Sprint("Torpor-Expect-Rollbacks: ", c.last.rollbacks())).refused(http.StatusPreconditionFailed, "state_lost")
	again := c.old.call("/two", "Idempotency-Key: two").ok()
	rig.Equal(t, "Torpor-Replayed", again.Header.Get("Torpor-Replayed"), "true")
	next := c.old.call("/three").ok()
	c.old.noted("one two three")
	if next.epoch() <= c.last.epoch() || next.seq() <= c.last.seq() || next.rollbacks() <= c.last.rollbacks() {
		t.Errorf("the epoch, the seq and the rollbacks have not all risen:\n%v\n%v", c.last.Header, next.Header)
	}
	if lost := c.old.status().Lost; len(lost) != 1 || uint64(lost[0].First) != c.last.seq()+1 {
		t.Errorf("lost is %v, and the last saved request is %d", lost, c.last.seq())
	}

	rig.Equal(t, "the checkpoint of an actor that slept through it", c.ofSnapshot.pause(client.DropNothing), c.sleptAt)

	// It was delivered before a durable answer was given, so the catalog has its id.
	c.late.call("/unsaved", "Idempotency-Key: unsaved").refused(http.StatusGone, "rolled_back")
	if lost := c.late.status().Lost; len(lost) != 1 || uint64(lost[0].First) != c.unsaved.seq() {
		t.Errorf("lost is %v, and the first unsaved request is %d", lost, c.unsaved.seq())
	}
	c.late.awaitTimers("tomorrow")

	c.deleted.do(http.MethodGet, "", nil).refused(http.StatusNotFound, "not_found")
	rig.Equal(t, "the template of an actor that never ran", c.neverRan.status().Template, probe.name)
	url := r.Info().Routers[0]
	_, err := client.New(url, c.revoked.Token).Nodes(t.Context())
	rig.Equal(t, "the error for a revoked token", client.Code(err), "unauthenticated")
	_, err = client.New(url, c.kept.Token).Nodes(t.Context())
	rig.Check(t, err)

	// The fork and the snapshot must keep their source's packs when it is deleted, and nothing else may go either.
	c.late.noted("set")
	c.late.delete()
	c.old.pause(client.DropAll)
	time.Sleep(scrubbedWithin)
	_, err = torpor(t, r.Options.Env, "store", "check", "--dir", r.Dir())
	rig.Check(t, err)
	c.old.noted("one two three")
	c.fork.noted("set")
	c.ofSnapshot.noted("set own")
	c.neverRan.noted("")
	r.actorOf(t, c.snapshot).noted("set")
}

// kill sends SIGKILL to some processes, and waits until they have ended.
func (r *testCluster) kill(t *testing.T, processes ...localcluster.Process) {
	t.Helper()
	r.signal(t, syscall.SIGKILL, processes)
	for _, p := range processes {
		rig.Check(t, p.Wait(t.Context()))
	}
}

func (r *testCluster) signal(t *testing.T, sig syscall.Signal, processes []localcluster.Process) {
	t.Helper()
	for _, p := range processes {
		rig.Check(t, r.Signal(p.Name, sig))
	}
}

// startAll runs the argv of some processes, and waits until they serve.
func (r *testCluster) startAll(t *testing.T, processes ...localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, p := range processes {
		rig.Check(t, r.Restart(p.Name, r.Options.Env...))
	}
	for _, p := range processes {
		rig.Check(t, r.Ready(ctx, p.Name))
	}
}

// onDisk lists what a snapshot of a process's folder would hold. That leaves out its mounts, and the log that the test shows.
func onDisk(t *testing.T, dir string) (paths []string) {
	entries, err := os.ReadDir(dir)
	rig.Check(t, err)
	for _, e := range entries {
		if !slices.Contains([]string{"sandboxes", "volumes", "log"}, e.Name()) {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths
}

func copyInto(t *testing.T, dir string, paths []string) {
	t.Helper()
	for _, path := range paths {
		if out, err := exec.Command("cp", "-a", "--sparse=always", path, dir).CombinedOutput(); err != nil {
			t.Fatalf("cp: %v: %s", err, out)
		}
	}
}

// A mishap is what happens to the folders of some processes. It is called before the changes that must
// survive, and returns what is done to the folders after those, when the processes are dead.
type mishap func(t *testing.T, r *testCluster, processes []localcluster.Process) (strike func())

func emptied(t *testing.T, _ *testCluster, processes []localcluster.Process) func() {
	return func() {
		for _, p := range processes {
			for _, path := range onDisk(t, p.Dir) {
				rig.Check(t, os.RemoveAll(path))
			}
		}
	}
}

func copyFolders(t *testing.T, r *testCluster, processes []localcluster.Process) (putBack func()) {
	copies := map[string]string{}
	for _, p := range processes {
		copies[p.Dir] = rig.TempDir(t)
		copyInto(t, copies[p.Dir], onDisk(t, p.Dir))
	}
	return func() {
		emptied(t, r, processes)()
		for dir, old := range copies {
			copyInto(t, dir, onDisk(t, old))
		}
	}
}

func copiedWhileRunning(t *testing.T, r *testCluster, processes []localcluster.Process) func() {
	r.signal(t, syscall.SIGSTOP, processes) // The copy must be of one moment, as a snapshot of a disk is.
	defer r.signal(t, syscall.SIGCONT, processes)
	return copyFolders(t, r, processes)
}

func copiedWhileStopped(t *testing.T, r *testCluster, processes []localcluster.Process) func() {
	r.signal(t, syscall.SIGTERM, processes)
	for _, p := range processes {
		rig.Check(t, p.Wait(t.Context()))
	}
	defer r.startAll(t, processes...)
	return copyFolders(t, r, processes)
}

var mishaps = map[string]mishap{"emptied": emptied, "copied while running": copiedWhileRunning, "copied while stopped": copiedWhileStopped}

// envOf collects the variables that a helper sets, since a parallel test cannot set its own.
type envOf struct {
	testing.TB
	env []string
}

func (e *envOf) Setenv(key, value string) { e.env = append(e.env, key+"="+value) }

// withStore returns the options of one node whose store is outside its own folder.
func withStore(t *testing.T, kind string) localcluster.Options {
	where := rig.TempDir(t)
	vars := &envOf{TB: t}
	if kind == "s3" {
		where = storetest.S3(vars)
	}
	return localcluster.Options{Nodes: 1, Workers: 4, Args: append([]string{"--store", where}, scrubbingHard...), Env: vars.env}
}

func TestALoneNodeCatchesUpWithItsStore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"folder", "s3"} {
		for name, prepare := range mishaps {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				r := ownCluster(t, withStore(t, kind))
				c := beforeTheCopy(t, r)
				strike := prepare(t, r, []localcluster.Process{r.node()})
				c.afterTheCopy()
				r.kill(t, r.node())
				strike()
				r.startAll(t, r.node())
				c.holds()
			})
		}
	}
}

func TestAClusterIsRebuiltByOneCommand(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"emptied", "copied while running"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: scrubbingHard})
			members := r.Info().Role(localcluster.RoleRegistry)
			nodes := r.Info().Role(localcluster.RoleNode)
			rebuild := []string{"registry", "rebuild", "--join", members[0].Addr,
				"--secret-file", localcluster.SecretPath(r.Dir()), "--join-file", localcluster.JoinPath(r.Dir())}
			if name == "emptied" { // This is as for a cluster that has no join file.
				rig.Check(t, os.Remove(localcluster.JoinPath(r.Dir())))
				rebuild = rebuild[:len(rebuild)-2]
				for _, p := range r.Info().Role(localcluster.RoleStore) {
					rebuild = append(rebuild, "--servers", p.Addr)
				}
			}
			c := beforeTheCopy(t, r)
			_, err := torpor(t, nil, rebuild...)
			mentions(t, err, "nothing was changed")

			strike := mishaps[name](t, r, members)
			c.afterTheCopy()
			r.kill(t, slices.Concat(nodes, members)...)
			strike()
			r.startAll(t, members...)

			// A node serves nothing from such a registry, and says what to do.
			err = r.Restart(nodes[0].Name)
			rig.Check(t, nodes[0].Wait(t.Context()))
			log, readErr := os.ReadFile(nodes[0].Log())
			mentions(t, errors.Join(err, readErr, errors.New(string(log))), "torpor registry rebuild")

			// The rebuild does without one of the store's servers only once the operator has named it.
			server := r.Info().Role(localcluster.RoleStore)[0]
			r.kill(t, server)
			absent := server.Name
			if name == "emptied" { // The servers' names are in the catalog, which has not been read yet.
				absent = server.Addr
			}
			_, err = torpor(t, nil, rebuild...)
			mentions(t, err, "may have a newer catalog", absent, "--without")
			said, err := torpor(t, nil, append(rebuild, "--without", absent)...)
			rig.Check(t, err)
			mentions(t, errors.New(said), "5 actors and 2 templates")
			r.startAll(t, server)
			r.startAll(t, nodes...)
			c.holds()
		})
	}
}

func TestUpRebuildsItsRegistryByItself(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: scrubbingHard})
	lost := slices.Concat(r.Info().Role(localcluster.RoleNode), r.Info().Role(localcluster.RoleRegistry))
	c := beforeTheCopy(t, r)
	c.afterTheCopy()
	r.kill(t, lost...)
	_ = r.Stop() // Stop may report the processes that were killed.
	emptied(t, r, lost)()
	rig.Check(t, r.Launch())
	c.holds()
}

func TestARebuildReadsNoPack(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	c := beforeTheCopy(t, r)
	c.afterTheCopy()
	r.kill(t, r.node())
	emptied(t, r, []localcluster.Process{r.node()})()

	packs := filepath.Join(options.Args[1], "packs")
	aside := filepath.Join(options.Args[1], "aside")
	rig.Check(t, os.Rename(packs, aside))
	_, err := torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
	rig.Check(t, err)
	rig.Check(t, os.RemoveAll(packs)) // This removes the empty folders that the command has made.
	rig.Check(t, os.Rename(aside, packs))
	r.startAll(t, r.node())
	c.holds()
}

func TestALostCatalogIsReportedAndWrittenAgain(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	c := beforeTheCopy(t, r)
	objects, err := store.NewFolder(options.Args[1])
	rig.Check(t, err)

	// The writer reads its catalog a second after it starts, and then not for ten minutes.
	time.Sleep(scrubbedWithin)
	all, err := objects.Objects(t.Context())
	rig.Check(t, err)
	for _, o := range all {
		if o.Kind == store.KindSnapshot {
			rig.Check(t, store.DeleteObject(t.Context(), objects, o))
		}
	}
	said, _ := torpor(t, nil, "store", "check", "--dir", r.Dir())
	mentions(t, errors.New(said), "catalog", "has no snapshot")

	r.restart(t)
	poll.Eventually(t, func() error {
		_, err := torpor(t, nil, "store", "check", "--dir", r.Dir())
		return err
	})
	c.afterTheCopy()
	r.kill(t, r.node())
	emptied(t, r, []localcluster.Process{r.node()})()
	r.startAll(t, r.node())
	c.holds()
}

func TestASecondNodeRefusesAStoreThatIsInUse(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	a := r.actor(t, probe)
	first := a.call("/one", "Torpor-Durable: true").ok()

	second := newCluster(options)
	second.Options.Dir = rig.TempDir(t)
	copyInto(t, second.Options.Dir, []string{localcluster.SecretPath(r.Dir())})
	err := second.Launch()
	if err == nil {
		rig.Check(t, second.Stop())
	}
	mentions(t, err, "the store is in use")
	rig.Equal(t, "the rollbacks", a.call("/two", "Torpor-Durable: true").ok().rollbacks(), first.rollbacks())

	// If the first is frozen, the second cannot tell. Then it is the first that must stop, when it thaws.
	r.signal(t, syscall.SIGSTOP, []localcluster.Process{r.node()})
	second = ownCluster(t, second.Options)
	r.signal(t, syscall.SIGCONT, []localcluster.Process{r.node()})
	rig.Check(t, r.node().Wait(t.Context()))
	_ = r.Stop() // Stop may report the node.
	r.Running = nil
	second.handle(t, a.id).noted("one two")
}

// takeStorePorts listens where a stopped cluster's store servers did, so that they must move.
func takeStorePorts(t *testing.T, servers []localcluster.Process) {
	for _, p := range servers {
		l, err := net.Listen("tcp", p.Addr)
		rig.Check(t, err)
		t.Cleanup(func() { l.Close() })
	}
}

// After a disaster the store's disks may come back at other addresses, which the catalog does not know.
func TestARebuildFindsStoreServersThatHaveMoved(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"emptied", "copied while running"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 2, Args: scrubbingHard})
			members := r.Info().Role(localcluster.RoleRegistry)
			servers := r.Info().Role(localcluster.RoleStore)
			c := beforeTheCopy(t, r)
			strike := mishaps[name](t, r, members)
			c.afterTheCopy()
			r.kill(t, slices.Concat(r.Info().Role(localcluster.RoleNode), members)...)
			_ = r.Stop() // Stop may report the processes that were killed.
			strike()
			takeStorePorts(t, servers)
			rig.Check(t, r.Launch())
			c.holds()
		})
	}
}

// A node checks the registry when it starts. These nodes have started already, and the copy is only one write old.
func TestRunningNodesRefuseMembersThatWerePutBack(t *testing.T) {
	t.Parallel()
	for name, frozen := range map[string]bool{"all have run": false, "one was frozen since before the copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: scrubbingHard})
			members := r.Info().Role(localcluster.RoleRegistry)
			nodes := r.Info().Role(localcluster.RoleNode)
			a := r.actor(t, probe)
			a.call("/one", "Torpor-Durable: true").ok()
			a.pause(client.DropNothing)
			if frozen {
				r.signal(t, syscall.SIGSTOP, nodes[2:])
			}
			putBack := copiedWhileRunning(t, r, members)
			durable := http.Header{"Torpor-Durable": {"true"}, "Torpor-Wait": {"1m"}}
			resp, err := r.Client(0).Do(t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/http/two", durable, nil)
			rig.Check(t, err)
			rig.Check(t, resp.Err())
			r.kill(t, members...)
			putBack()
			r.startAll(t, members...)
			if frozen {
				r.signal(t, syscall.SIGCONT, nodes[2:])
			}

			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for _, p := range nodes {
				if err := p.Wait(ctx); err != nil {
					t.Fatalf("%s goes on with a registry that has forgotten a durable write: %v", p.Name, err)
				}
			}
			_, err = torpor(t, nil, "registry", "rebuild", "--dir", r.Dir())
			rig.Check(t, err)
			r.startAll(t, nodes...)
			a.connect()
			a.noted("one two")
		})
	}
}
