package test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	kinSeed  = flag.Uint64("kin-seed", 1, "the seed of the history of actors that share memory")
	kinSteps = flag.Int("kin-steps", 80, "its length")
)

const heapMiB = 48

// heapTemplate makes a warm template of the sandbox tests' guest, which checks every byte of its heap against a record of its own.
func heapTemplate(t *testing.T, r *testCluster) string {
	program := filepath.Join(t.TempDir(), "guest")
	rig.Check(t, rig.BuildGuest("../internal/sandbox/gvisor/testdata/guest", program))
	name := rig.NewName("heap")
	spec := client.Spec{Warm: true, Env: []string{fmt.Sprint("MIXED=", heapMiB)}}
	rig.Check(t, rig.CreateProgramTemplate(t.Context(), r.Client(0), name, spec, program))
	return name
}

func (r *testCluster) awaitSharedMemory(t *testing.T, least, most float64) {
	t.Helper()
	rig.Poller{Every: 50 * time.Millisecond, Limit: rig.Patience}.Eventually(t, func() error {
		if got := r.sumOfMetric(t, "torpor_shared_memory_bytes"); got < least || got > most {
			return fmt.Errorf("%.0f bytes of memory are shared, want %.0f to %.0f", got, least, most)
		}
		return nil
	})
}

// hint has the node load all of the actor's memory in the background.
func (a *actor) hint() {
	a.t.Helper()
	rig.Check(a.t, a.router().Prefetch(a.t.Context(), a.id))
}

func TestANodeHoldsCommonMemoryOnceForEachOwner(t *testing.T) {
	t.Parallel()
	const heap = heapMiB << 20
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 4, Args: withMemory("2GiB")})
	template := heapTemplate(t, r)
	_, err := r.Client(0).ShareTemplate(t.Context(), template, client.Sharing{Shared: true, SharePages: true})
	rig.Check(t, err)
	start := func(tenant string) *actor {
		a := r.handle(t, rig.NewName(tenant))
		rig.Check(t, r.Client(0).CreateActor(t.Context(), a.id, template))
		a.await("known to be its tenant's", func(s client.Actor) bool { return s.Tenant == tenant })
		a.call("/ping").ok()
		return a
	}

	var all []*actor
	for i, tenant := range []string{"ann", "bob"} {
		_, err := r.Client(0).CreateTenant(t.Context(), tenant, client.TenantSettings{})
		rig.Check(t, err)
		first, second := start(tenant), start(tenant)
		first.hint()
		second.hint() // The first may have been loaded whole while it was alone.
		r.awaitSharedMemory(t, float64((i+1)*heap*9/10), float64((i+1)*heap*3/2))
		all = append(all, first, second)
	}

	const loaded = `torpor_loaded_bytes_total{for="memory"}`
	for _, a := range all {
		a.call("/verify/1").ok()
		a.pause(client.DropNothing) // The loads are counted at a save.
	}
	// Nothing shows when the file is complete. A quarter of the heap is a file of the guest's, whose pages are copied at a touch.
	rig.Poller{Every: time.Second, Limit: rig.Patience}.Eventually(t, func() error {
		before := r.sumOfMetric(t, loaded)
		late := start("ann")
		late.call("/verify/1").ok()
		late.pause(client.DropAll)
		if got := r.sumOfMetric(t, loaded) - before; got > heap/2 {
			return fmt.Errorf("%.0f bytes were loaded for a guest that only read its heap", got)
		}
		return nil
	})

	for _, a := range all {
		a.pause(client.DropAll)
	}
	r.awaitSharedMemory(t, 0, 0)
}

// A relative is an actor, and the checksum of what its guest's heap should hold.
type relative struct {
	*actor
	versions string
}

func (a *relative) change(count, run int, seed uint32, how string) {
	a.t.Helper()
	rig.Equal(a.t, "the record of the heap of "+a.id, string(a.call("/versions").ok().Body), a.versions)
	a.versions = string(a.call(fmt.Sprintf("/change/%d/%d/%d/%s", count, run, seed, how)).ok().Body)
}

func TestActorsThatShareMemorySurviveAnyHistory(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 2, Workers: 4, Args: withMemory("2GiB")})
	c := r.Client(0)
	random := rand.New(rand.NewPCG(*kinSeed, 7))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	template := heapTemplate(t, r)
	_, err := c.ShareTemplate(t.Context(), template, client.Sharing{Shared: true, SharePages: true})
	rig.Check(t, err)

	tenants := []string{"ann", "bob"}
	var family [8]*relative // Those in even places are Ann's.
	for i := range family {
		if i < len(tenants) {
			_, err := c.CreateTenant(t.Context(), tenants[i], client.TenantSettings{})
			rig.Check(t, err)
		}
		a := r.handle(t, rig.NewName(tenants[i%2]))
		rig.Check(t, c.CreateActor(t.Context(), a.id, template))
		family[i] = &relative{a, string(a.call("/versions").ok().Body)}
	}
	for _, a := range family {
		a.hint()
	}
	r.awaitSharedMemory(t, heapMiB<<20, 8*heapMiB<<20)

	// replace puts a new actor of a's tenant in the place of another of them, once make has made it.
	replace := func(a *relative, at int, make func(id string)) {
		at = (at + 2*(1+random.IntN(len(family)/2-1))) % len(family)
		b := &relative{r.handle(t, rig.NewName(tenants[at%2])), a.versions}
		make(b.id)
		family[at].call("/verify/1").ok()
		family[at].delete()
		family[at] = b
		b.call("/ping").ok()
		b.hint()
	}
	write := func(a *relative) {
		how := pick("store", "read", "readv", "zero", "mem", "futex", "sent", "protect", "lock", "free", "remap", "tmpfs", "trace")
		a.change(64, 1<<random.IntN(5), random.Uint32(), how)
	}
	for step := range *kinSteps {
		at := random.IntN(len(family))
		a := family[at]
		what := pick("write", "write", "write", "write", "write", "look", "pause", "pause", "move",
			"fork", "snapshot", "rewind", "crash", "export")
		t.Log(step, what, a.id)
		switch what {
		case "write":
			write(a)
		case "look":
			a.change(4000, 1, random.Uint32(), "look")
		case "pause":
			a.pause([]client.Drop{client.DropNothing, client.DropMemory, client.DropAll}[random.IntN(3)])
		case "move":
			a.pause(client.DropNothing)
			a.move()
		case "fork":
			for range 2 {
				replace(a, at, func(id string) { a.forkInto(r.handle(t, id)).ok() })
			}
		case "snapshot", "rewind":
			snapshot := rig.NewName(tenants[at%2] + "-snapshot")
			_, err := c.Snapshot(t.Context(), a.id, snapshot)
			rig.Check(t, err)
			if what == "snapshot" {
				replace(a, at, func(id string) { rig.Check(t, c.CreateActor(t.Context(), id, snapshot)) })
				replace(a, at, func(id string) { rig.Check(t, c.CreateActor(t.Context(), id, snapshot)) })
				continue
			}
			write(&relative{a.actor, a.versions})
			_, err = c.Rewind(t.Context(), a.id, snapshot)
			rig.Check(t, err)
		case "crash":
			a.pause(client.DropNothing)
			rollbacks := a.status().Rollbacks
			// The guest writes and exits within one request, so no checkpoint can have the writes.
			a.do(http.MethodPost, fmt.Sprintf("/http/crash/64/4/%d/store", random.Uint32()), nil)
			a.awaitRollbacks(rollbacks + 1)
		case "export":
			var file bytes.Buffer
			_, err := c.Export(t.Context(), a.id, &file)
			rig.Check(t, err)
			replace(a, at, func(id string) { rig.Check(t, c.Import(t.Context(), id, &file)) })
		}
	}
	for _, a := range family {
		a.change(1, 1, 0, "look")
		a.call("/verify/1").ok()
		a.pause(client.DropAll)
	}
	r.awaitSharedMemory(t, 0, 0)
	for _, a := range family { // Each is alone now, and gets every page from its packs.
		a.call("/verify/1").ok()
		a.pause(client.DropAll)
	}
}
