package gvisor

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// nodeEnv makes the test binary a node, in the folder that it names.
const nodeEnv = "SANDBOX_TEST_NODE"

// runNode keeps spares, a ticking guest and a frozen one until its stdin closes.
func runNode(dir string) {
	pool, err := NewPool(Config{Builds: builds, Dir: filepath.Join(dir, "pool"), Spares: 2})
	if err != nil {
		log.Fatal(err)
	}
	spec := smallSpec
	spec.Command = []string{"guest", "tick"}
	for _, freeze := range []bool{true, false} {
		s, err := pool.Start(context.Background(), Options{Spec: spec, Memory: &ram{}, Files: volumeFiles(dir)})
		if err == nil && freeze {
			err = s.Freeze()
		}
		if err != nil {
			log.Fatal(err)
		}
	}
	fmt.Println(pool.group.Memory)
	os.Stdin.Read(make([]byte, 1))
	os.Exit(0)
}

// startNode returns the node, which leads a process group, and the folder of its memory cgroup.
func startNode(t *testing.T) (r *rig, node *exec.Cmd, group string) {
	t.Parallel()
	r = &rig{t: t, dir: t.TempDir()}
	makeVolume(t, r.dir)
	check(t, os.WriteFile(filepath.Join(r.dir, "root/ticks"), nil, 0o644))
	node = exec.Command(os.Args[0])
	node.Env = append(os.Environ(), nodeEnv+"="+r.dir)
	node.Stderr = os.Stderr
	node.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, err := node.StdinPipe()
	check(t, err)
	stdout, err := node.StdoutPipe()
	check(t, err)
	check(t, node.Start())
	t.Cleanup(func() {
		node.Process.Kill()
		node.Wait()
		check(t, Clean(filepath.Join(r.dir, "pool")))
	})
	group, err = bufio.NewReader(stdout).ReadString('\n')
	check(t, err)
	return r, node, strings.TrimSpace(group)
}

func TestAKilledNodeLeavesNothing(t *testing.T) {
	r, node, group := startNode(t)
	if len(hostProcesses(group)) < 4 {
		t.Fatalf("the sandboxes have only the processes %v", hostProcesses(group))
	}
	check(t, node.Process.Kill())
	eventually(t, "the sandboxes are gone", func() bool { return len(hostProcesses(group)) == 0 })
	check(t, Clean(filepath.Join(r.dir, "pool")))
	if _, err := os.Stat(group); !os.IsNotExist(err) {
		t.Errorf("the cgroup is still there: %v", err)
	}
}

func TestSignalsToTheNodesGroupMissTheGuests(t *testing.T) {
	r, node, _ := startNode(t)
	// The node is stopped first, so that it lives through the SIGINT.
	check(t, syscall.Kill(-node.Process.Pid, syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(node.Process.Pid, &status, syscall.WUNTRACED, nil)
	check(t, err)
	check(t, syscall.Kill(-node.Process.Pid, syscall.SIGINT))
	time.Sleep(100 * time.Millisecond)
	before := r.ticksOnDisk()
	eventually(t, "the guest has run on", func() bool { return r.ticksOnDisk() > before+100 })
}

func TestCleanKillsOnlyWhatIsInItsCgroup(t *testing.T) {
	t.Parallel()
	sleepIn := func(g cgroup.Group) *exec.Cmd {
		cmd := exec.Command("sleep", "1000")
		check(t, cmd.Start())
		t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
		child := g.Child("1")
		check(t, child.Make())
		check(t, os.WriteFile(filepath.Join(child.Memory, "cgroup.procs"), fmt.Append(nil, cmd.Process.Pid), 0))
		return cmd
	}
	dir, twin := t.TempDir(), t.TempDir()
	g, _, err := makeGroup(dir)
	check(t, err)
	stray := sleepIn(g)

	check(t, os.CopyFS(twin, os.DirFS(dir)))
	check(t, Clean(twin))
	if len(hostProcesses(g.Memory)) != 1 {
		t.Fatal("cleaning a copy of the folder killed the original's process")
	}
	check(t, Clean(dir))
	if err := stray.Wait(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Errorf("the stray process ended with %v", err)
	}
}

func TestTheSentryIsConfined(t *testing.T) {
	g := newRig(t).boot()
	for _, pid := range hostProcesses(g.group.Memory) {
		ours, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", g.sentry.pid))
		if ns, err := os.Readlink("/proc/" + pid + "/ns/pid"); err == nil && ns != ours {
			t.Errorf("process %s is outside the sentry's pid namespace", pid)
		}
	}
	for _, ns := range []string{"user", "pid", "mnt", "net", "ipc"} {
		node, err := os.Readlink("/proc/self/ns/" + ns)
		check(t, err)
		if sentry, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", g.sentry.pid, ns)); err != nil || sentry == node {
			t.Errorf("the sentry is in the node's %s namespace: %v", ns, err)
		}
	}
	statusFile := fmt.Sprintf("/proc/%d/status", g.sentry.pid)
	if status, err := os.ReadFile(statusFile); err != nil || !strings.Contains(string(status), "Seccomp:\t2") {
		t.Errorf("the sentry has no seccomp filter: %v", err)
	}
}

func TestTheFilterThatWasCompiledEarlyIsInstalled(t *testing.T) {
	t.Parallel()
	r := newRigWith(t, Config{})
	r.boot().Close()
	var filter struct {
		Key  string
		Code []byte
	}
	check(t, json.Unmarshal(r.pool.prepared[r.pool.current].Filter, &filter))
	filter.Code = []byte{6, 0, 0, 0, 0, 0, 0, 0x80} // return SECCOMP_RET_KILL_PROCESS
	deadly, err := json.Marshal(filter)
	check(t, err)
	r.pool.prepared[r.pool.current] = prepared{Filter: deadly}
	if _, err := r.start(nil); err == nil || !strings.Contains(err.Error(), "bad system call") {
		t.Errorf("under a filter that allows nothing: %v", err)
	}
}
