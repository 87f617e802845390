package main

import (
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// end signals some processes, and waits until they have gone.
func end(t *testing.T, r *localcluster.Running, signal syscall.Signal, names ...string) {
	t.Helper()
	for _, name := range names {
		rig.Check(t, r.Signal(name, signal))
		rig.Check(t, r.Wait(t.Context(), name))
	}
}

func TestStatusNamesAMissingNodeThoughAllWhoSawItGoHaveRestarted(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Nodes: 4})
	sh := clientOf(r.Info())
	sh.ok(t, "node", "drain", "node-4")
	end(t, r, syscall.SIGKILL, "node-2")
	end(t, r, syscall.SIGTERM, "node-3", "node-4")
	waitUntil(t, "one node has a lease", func() bool {
		nodes, _ := r.Client(0).Nodes(t.Context())
		return len(nodes) == 1
	})
	end(t, r, syscall.SIGTERM, "node-1")
	rig.Check(t, r.Restart("node-1"))
	rig.Check(t, r.Ready(t.Context(), "node-1"))

	sh.ok(t, "ready", "--nodes", "1", "--wait", "4m")
	sh.fails(t, "node node-2: it has lost its lease", "ready")
	sh.prints(t, "node node-2: it has lost its lease", "status")
	sh.prints(t, "node node-3: it was stopped", "status")
	if status := sh.ok(t, "status"); strings.Contains(status, "node-4") || t.Failed() {
		t.Fatalf("only the node that was drained should be left out:\n%s", status)
	}
	waitUntil(t, "the overview names both nodes", func() bool {
		o, _ := r.Client(0).Overview(t.Context())
		return len(o.Nodes) == 3 && len(o.Problems) == 2 && o.Problems[0].Name == "node-2" && o.Problems[1].Name == "node-3"
	})
	rig.Check(t, r.Restart("node-2"))
	sh.ok(t, "ready", "--wait", "4m")
}

func TestAForcedDrainDismissesADeadNode(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Nodes: 3})
	sh := clientOf(r.Info())
	kill := func() {
		end(t, r, syscall.SIGKILL, "node-2")
		waitUntil(t, "the node is missed", func() bool {
			found, _ := r.Client(0).Members(t.Context())
			return len(found.Missing) == 1
		})
	}
	kill()
	sh.fails(t, "force the drain if it is gone for good", "node", "drain", "node-2")
	sh.fails(t, "no live node", "node", "undrain", "node-2")
	sh.fails(t, "no live node", "node", "drain", "node-9", "--force")
	sh.fails(t, "node node-2: it has lost its lease", "ready")
	sh.prints(t, "node-2 is no longer expected back", "node", "drain", "node-2", "--force")
	if listed := sh.ok(t, "ready", "--wait", "4m"); strings.Contains(listed, "node-2") {
		t.Fatalf("a node that was dismissed is listed:\n%s", listed)
	}

	// A node that returns after all is expected again.
	rig.Check(t, r.Restart("node-2"))
	sh.ok(t, "ready", "--nodes", "3", "--wait", "4m")
	kill()
}

func TestASmallerUpMissesNoNodeOfTheLastRun(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 3}
	first := launch(t, options)
	end(t, first, syscall.SIGKILL, "node-3")
	rig.Check(t, first.Stop())
	options.Nodes = 2
	second := launch(t, options)
	waitUntil(t, "two nodes have a lease", func() bool {
		nodes, _ := second.Client(0).Nodes(t.Context())
		return len(nodes) == 2
	})
	if listed := clientOf(second.Info()).ok(t, "ready", "--nodes", "2", "--wait", "4m"); strings.Contains(listed, "node-3") {
		t.Errorf("a node that this cluster no longer has is listed:\n%s", listed)
	}
}

func TestADeadStoreIsNotBlamedOnTheRegistry(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir(), Nodes: 3})
	sh := clientOf(r.Info())
	sh.newActor(t)
	end(t, r, syscall.SIGKILL, "store-1", "store-2", "store-3", "store-4")
	defer end(t, r, syscall.SIGKILL, "node-1", "node-2", "node-3")
	namesTheStore := func(method string) {
		waitUntil(t, "a refusal names the store", func() bool {
			resp, err := r.Client(0).Do(t.Context(), method, "/v1/actors/b", http.Header{"Torpor-Wait": {"1s"}}, nil)
			return err == nil && strings.Contains(string(resp.Body), "was waiting for the store")
		})
	}
	namesTheStore(http.MethodDelete)

	// After this silence the node reads nothing from the registry, until it has checked that against the store.
	rig.Check(t, r.Signal("node-1", syscall.SIGSTOP))
	time.Sleep(4 * time.Second)
	rig.Check(t, r.Signal("node-1", syscall.SIGCONT))
	namesTheStore(http.MethodGet)
	want := regexp.MustCompile(`(?s)store store-4: .*NEVER RUN\nunknown `)
	waitUntil(t, "status names the store, and gives no count", func() bool { return want.MatchString(sh.ok(t, "status")) })
}
