package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// dataSize is the size of the file /data, which snapshotWithData makes.
const dataSize = 96 << 20

// probeWithNode has Node's large files to read.
var probeWithNode = guest{name: "probe-with-node", script: func() ([]byte, error) {
	script, err := probe.script()
	return append([]byte(rig.NeedsWholeRootfs), script...), err
}}

// snapshotWithData returns a template that has a large random file, and the paths of the packs that hold that file.
func snapshotWithData(t *testing.T, r *testCluster) (template string, packs []string) {
	list := func() []string {
		paths, err := filepath.Glob(filepath.Join(r.Info().StoreDirs()[0], "packs", "*", "*"))
		rig.Check(t, err)
		return paths
	}
	source := r.actor(t, probeWithNode)
	source.shell("true")
	source.pause(client.DropNothing)
	before := list()
	rig.Equal(t, "the exit status", source.shell(fmt.Sprintf("head -c %d /dev/urandom >/data", dataSize)).Exit, 0)
	template = rig.NewName("snapshot")
	_, err := source.router().Snapshot(t.Context(), source.id, template)
	rig.Check(t, err)
	source.pause(client.DropAll)
	return template, slices.DeleteFunc(list(), func(path string) bool { return slices.Contains(before, path) })
}

func TestActorsShareTheirTemplatesPages(t *testing.T) {
	t.Parallel()
	const actors = 4
	for _, sharing := range []bool{true, false} {
		t.Run(fmt.Sprint("sharing=", sharing), func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: actors,
				Args: append(withMemory("2GiB"), fmt.Sprint("--share-templates=", sharing))})
			template, _ := snapshotWithData(t, r)
			const loaded = `torpor_loaded_bytes_total{for="disk"}`
			before := r.sumOfMetric(t, loaded)
			var all []*actor
			sums := map[string]bool{}
			for range actors {
				a := r.actorOf(t, template)
				sums[a.shell("md5sum /data").Output] = true
				all = append(all, a)
			}
			copies := int(r.sumOfMetric(t, loaded)-before) / dataSize
			shared := int(r.sumOfMetric(t, "torpor_shared_file_bytes")) / dataSize
			if sharing && (copies != 1 || shared != 1) || !sharing && (copies < actors || shared != 0) {
				t.Errorf("%d copies of the file were read, and the node counts %d as shared", copies, shared)
			}

			// A change is the actor's own, and a fork and a reboot keep it.
			changed := all[0].shell("echo changed | dd of=/data conv=notrunc status=none; md5sum /data").Output
			fork := r.handle(t, rig.NewName("fork"))
			all[0].do(http.MethodPost, "/fork", fmt.Appendf(nil, `{"id": %q}`, fork.id))
			all[0].do(http.MethodPost, "/reboot", nil).ok()
			for _, a := range []*actor{all[0], fork} {
				var got seen // After a reboot its memory and its files differ, which shell would object to.
				a.do(http.MethodPost, "/http/sh", []byte("md5sum /data")).ok().decode(&got)
				rig.Equal(t, "the changed file", got.Output, changed)
			}
			sums[all[1].shell("md5sum /data").Output] = true
			if len(sums) != 1 || sums[changed] {
				t.Errorf("the unchanged file has the sums %v, and the changed one %s", sums, changed)
			}
		})
	}
}

// A guest can time its reads, and so tell whether the node had to load a file. The metric shows the same without a clock.
func TestATenantCannotTellWhichFilesAnotherHasRead(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: withMemory("2GiB")})
	template := r.template(t, probeWithNode)
	const loaded = `torpor_loaded_bytes_total{for="disk"}`
	_, err := r.Client(0).ShareTemplate(t.Context(), template, client.Sharing{Shared: true})
	rig.Check(t, err)
	loadedWith := func(scope client.Scope, id string) float64 {
		issued, err := r.Client(0).CreateToken(t.Context(), scope, 0, "")
		rig.Check(t, err)
		a := r.handle(t, id)
		rig.Check(t, client.New(r.Info().Routers[0], issued.Token).CreateActor(t.Context(), a.id, template))
		a.shell("true")
		before := r.sumOfMetric(t, loaded)
		rig.Equal(t, "the exit status", a.shell("cat /usr/lib/*/libnode.so.* >/dev/null").Exit, 0)
		return r.sumOfMetric(t, loaded) - before
	}
	loadedFor := func(tenant string) float64 {
		_, err := r.Client(0).CreateTenant(t.Context(), tenant, client.TenantSettings{})
		rig.Check(t, err)
		return loadedWith(client.Scope{Tenant: tenant}, tenant+"-reader")
	}
	first := loadedFor("ann")
	if second := loadedFor("bob"); second < first/2 {
		t.Errorf("the node loaded %.0f bytes for the first tenant to read a file, and only %.0f for the second", first, second)
	}
	// This is F9 of the failure model: a prefix is only a permission, and its actors share with their owner's others.
	first = loadedWith(client.Scope{Prefix: "cy-"}, "cy-reader")
	if second := loadedWith(client.Scope{Prefix: "di-"}, "di-reader"); second >= first/2 {
		t.Errorf("the node loaded %.0f bytes for the first prefix, and %.0f again for the second", first, second)
	}
}

func TestADamagedPageOfATemplateEndsOnlyItsReader(t *testing.T) {
	t.Parallel()
	t.Run("by read", func(t *testing.T) { readDamagedTemplate(t, "md5sum /data") })
	t.Run("by a mapping", func(t *testing.T) {
		readDamagedTemplate(t, `python3 -c 'import hashlib, mmap, os; hashlib.md5(mmap.mmap(os.open("/data", 0), 0, prot=mmap.PROT_READ))'`)
	})
}

func readDamagedTemplate(t *testing.T, readData string) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 3, Args: withMemory("1GiB")})
	template, packs := snapshotWithData(t, r)
	pack, err := os.OpenFile(packs[len(packs)/2], os.O_WRONLY, 0)
	rig.Check(t, err)
	_, err = pack.WriteAt([]byte("damage"), 1<<20)
	rig.Check(t, err)
	rig.Check(t, pack.Close())

	reader := r.actorOf(t, template)
	bystander := r.actorOf(t, template)
	bystander.call("/unsaved").ok()
	start := bystander.shell("head -c 1M /data | md5sum").Output
	reader.call("/lost").ok()
	// A guest must not see the error, so it never answers.
	reader.do(http.MethodPost, "/http/sh", []byte(readData)).refused(http.StatusBadGateway, "interrupted")
	reader.awaitRollbacks(1)

	rig.Equal(t, "the bystander's file", bystander.shell("head -c 1M /data | md5sum").Output, start)
	rig.Equal(t, "the bystander's new program", bystander.shell("node -p 1+1").Output, "2\n")
	rig.Equal(t, "the bystander's rollbacks", bystander.status().Rollbacks, 0)
	rig.Equal(t, "the file in the reader, once it has woken again", reader.shell("head -c 1M /data | md5sum").Output, start)
}

func TestSharedPagesKeepToTheNodesBound(t *testing.T) {
	t.Parallel()
	const memory = 768 << 20
	r, group := clusterInCgroup(t, localcluster.Options{Nodes: 1, Workers: 2, Args: withMemory(fmt.Sprint(memory))})
	source := r.actor(t, probeWithNode)
	rig.Equal(t, "the exit status", source.shell("head -c 900M /dev/zero >/data").Exit, 0)
	template := rig.NewName("snapshot")
	_, err := source.router().Snapshot(t.Context(), source.id, template)
	rig.Check(t, err)
	source.pause(client.DropAll)

	// The sandbox that the kernel charges for the pages goes, and another actor keeps the mount.
	reader := r.actorOf(t, template)
	keeper := r.actorOf(t, template)
	keeper.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	rig.Equal(t, "the exit status", reader.shell("cat /data >/dev/null").Exit, 0)
	reader.pause(client.DropAll)
	poll.Eventually(t, func() error {
		if n := group.MemoryUsed(); n > memory {
			return fmt.Errorf("the node holds %d MiB", n>>20)
		}
		return nil
	})
	keeper.awaitState("waiting")
}
