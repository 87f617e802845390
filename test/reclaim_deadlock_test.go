package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

var stuckFor = flag.Duration("stuck-for", 20*time.Second, "how long a thread may wait for one page before it counts as deadlocked")

// The machine has a quarter more RAM than --node-memory, so the node should stay short of the machine's limit.
func TestWritingFilesDoesNotDeadlockANodeUnderAHardLimit(t *testing.T) {
	if knownbug.Open(t, "KNO-1") {
		return
	}
	machine := int64(1280 << 20)
	if *hardLimitControl {
		machine = 4 << 30
	}
	n := startLimitedNode(t, "1GiB", machine)
	deadlock, failures := writeLargeFiles(t, n)
	rig.Check(t, errors.Join(deadlock, failures))
	n.requireNoHarm()
}

// The node loses some of its machine after its start, as it would to another program, and so reaches the limit.
// A guest may then be ended for lack of memory.
func TestANodeThatReachesAHardLimitDoesNotDeadlock(t *testing.T) {
	if os.Getenv("HEAVY_KNOWN_BUGS") == "" {
		knownbug.CannotTell(t, "KNO-1", "its deadlock holds up other tests that list processes, so only `make test-known-bugs` runs it")
	}
	n := startLimitedNode(t, "1GiB", 1280<<20)
	rig.Check(t, n.machine.SetCapacity(cgroup.Capacity{Bytes: 800 << 20, Threads: 20_000}))
	deadlock, failures := writeLargeFiles(t, n)
	t.Log("the writers ended with", failures)
	knownbug.Expect(t, "KNO-1", deadlock)
}

// writeLargeFiles has four guests take 150 MiB each, and then write large files.
//
// A deadlocked node cannot be killed, and `ps` hangs on it. So this ends the deadlock, by aborting the node's FUSE connection.
func writeLargeFiles(t *testing.T, n *limitedNode) (deadlock, failures error) {
	server := volumeServer(t, n.testCluster).pid
	connection := fuseConnectionOf(t, server)
	var actors []*actor
	for range 4 {
		a := n.actor(t, probe)
		a.call("/first?header=Torpor-Keep-Awake:10m").ok()
		actors = append(actors, a)
	}

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var writers sync.WaitGroup
	errs := make([]error, len(actors))
	for i, a := range actors {
		writers.Go(func() {
			const command = "for i in 1 2 3; do yes abcdefghijklmnopqrstuvw | head -c 500M >/big; done"
			got, err := a.try(ctx, http.MethodPost, "/http/sh?keep=150&text=1", []byte(command))
			if err != nil {
				errs[i] = fmt.Errorf("a writer got no answer: %w", err)
			} else if got.Status != http.StatusOK {
				errs[i] = fmt.Errorf("a writer got %v", got)
			}
		})
	}
	go func() {
		writers.Wait()
		cancel()
	}()
	if stack := awaitStuckInReclaim(ctx, n.process.pid, server); stack != "" {
		deadlock = fmt.Errorf("a thread has waited for %v in:\n%s", *stuckFor, stack)
		const abort = `mount -t fusectl none "$0" && echo 1 >"$0/$1/abort"`
		rig.Check(t, exec.Command("unshare", "-m", "sh", "-c", abort, t.TempDir(), connection).Run())
		cancel()
	}
	writers.Wait()
	return deadlock, errors.Join(errs...)
}

func fuseConnectionOf(t *testing.T, pid int) string {
	infos, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, path := range infos {
		info, _ := os.ReadFile(path)
		if found := regexp.MustCompile(`fuse_connection:\s*(\d+)`).FindSubmatch(info); found != nil {
			return string(found[1])
		}
	}
	t.Fatal("this kernel does not name a descriptor's FUSE connection, so the test could not end a deadlock")
	return ""
}

// awaitStuckInReclaim returns the kernel's stack of a thread that has long waited for a page's writeback, and has not run meanwhile.
func awaitStuckInReclaim(ctx context.Context, pids ...int) string {
	since := map[string]time.Time{}
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		for _, pid := range pids {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
			for _, thread := range threads {
				stack, _ := os.ReadFile(thread + "/stack")
				if !strings.Contains(string(stack), "writeback") || !strings.Contains(string(stack), "try_to_free_mem_cgroup_pages") {
					continue
				}
				runs, _ := os.ReadFile(thread + "/schedstat")
				key := thread + string(runs)
				if since[key].IsZero() {
					since[key] = time.Now()
				} else if time.Since(since[key]) > *stuckFor {
					return string(stack)
				}
			}
		}
	}
	return ""
}
