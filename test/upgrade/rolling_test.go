package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/test/rig"
)

const nextFormat = actor.Format + 1

// Four machines go to the next release, with a kill halfway. They all go back, and forward again, and then the format is raised.
// The load goes through the nodes' own routers, and through two lone ones, which replace themselves on the way.
func TestAClusterRollsToTheNextFormatUnderLoad(t *testing.T) {
	t.Parallel()
	old, next := rig.Program, rig.InstallNext(t)
	roll := func(program string, machines ...int) (steps []faults.UpgradeStep) {
		for _, n := range machines {
			steps = append(steps, faults.Install(program, n))
		}
		return steps
	}
	replaceRouters := func(program string) []faults.UpgradeStep {
		return []faults.UpgradeStep{faults.Operate(func(ctx context.Context, c *localcluster.Running) error {
			ctx, cancel := context.WithTimeout(ctx, rig.Patience)
			defer cancel()
			first, firstErr := rig.ReplaceRouter(ctx, c, "router-1", program)
			second, secondErr := rig.ReplaceRouter(ctx, c, "router-2", program)
			return errors.Join(firstErr, secondErr, first.Wait(ctx), second.Wait(ctx))
		})}
	}
	scenario := faults.Upgrade(slices.Concat(
		roll(next, 1, 2),
		[]faults.UpgradeStep{faults.Kill(2), faults.Operate(checkHalfway)},
		replaceRouters(next),
		roll(next, 3, 4),
		[]faults.UpgradeStep{faults.Operate(checkUnfinished)},
		roll(old, 4, 3),
		replaceRouters(old),
		roll(old, 2, 1),
		replaceRouters(next),
		roll(next, 1, 2, 3, 4),
		[]faults.UpgradeStep{faults.Operate(finish), faults.Kill(1)},
	)...)
	dir, err := os.MkdirTemp("", "torpor-upgrade-")
	rig.Check(t, err)
	t.Log("if the test fails, the history and the logs stay in", dir)
	cfg := verify.Config{Bin: filepath.Dir(old), Dir: dir, Actors: 12, Rate: 6, Seed: 1,
		Lease: 5 * time.Second, CheckpointEvery: 2 * time.Second, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
	cfg.LoneRouters = 2
	var routers []string
	cfg.BeforeLoad = func(ctx context.Context, c *localcluster.Running) error {
		routers = c.Info().Routers
		return errors.Join(rig.LinkRouter(ctx, c, "router-1"), rig.LinkRouter(ctx, c, "router-2"))
	}
	rig.Check(t, verify.Conclude(t.Output(), cfg.Dir, verify.Play(t.Context(), cfg, scenario)))

	h, err := verify.Load(filepath.Join(cfg.Dir, verify.HistoryFile), "")
	rig.Check(t, err)
	logSlowest(t, h)
	for _, op := range h.Ops { // The checker has judged the streams that broke, and the refusals.
		lost := op.Failure == checker.Unreachable || op.Failure == checker.TimedOut || op.Failure == checker.Broken && op.Status == 0
		if lost && slices.Contains(routers, op.Router) {
			t.Errorf("a lone router gave no answer: %s", &op)
		}
	}
	if !t.Failed() {
		rig.Check(t, os.RemoveAll(dir))
	}
}

// operate runs a command of the nth node's program, against that node.
func operate(ctx context.Context, c *localcluster.Running, n int, args ...string) string {
	info := c.Info()
	node := info.Role(localcluster.RoleNode)[n-1]
	cmd := exec.CommandContext(ctx, node.Argv[0], args...)
	cmd.Env = append(os.Environ(), "TORPOR_URL="+node.Router, "TORPOR_TOKEN="+info.Token)
	out, err := cmd.CombinedOutput()
	return fmt.Sprintf("%s(error: %v)", out, err)
}

func has(text string, parts ...string) (err error) {
	for _, part := range parts {
		if !strings.Contains(text, part) {
			err = errors.Join(err, fmt.Errorf("%q is not in: %s", part, text))
		}
	}
	return err
}

// checkHalfway asks a new node and an old one. Both must name those that are behind, and refuse to finish.
func checkHalfway(ctx context.Context, c *localcluster.Running) (err error) {
	var behind []string
	for _, name := range []string{"node-3", "node-4", "store-3", "store-4", "registry-3"} {
		behind = append(behind, fmt.Sprintf("%s has format %d", name, actor.Format))
	}
	for _, p := range c.Info().Role(localcluster.RoleRouter) {
		behind = append(behind, fmt.Sprintf("%s/%d has format %d", p.Name, p.PID, actor.Format))
	}
	for _, n := range []int{1, 4} {
		status := operate(ctx, c, n, "status")
		err = errors.Join(err, has(status, behind...), has(operate(ctx, c, n, "upgrade", "finish"), append(behind, "exit status")...))
		if strings.Count(status, " has format ") != len(behind)+2 {
			err = errors.Join(err, fmt.Errorf("other processes are named too: %s", status))
		}
	}
	return err
}

// checkUnfinished shows that new programs write nothing in their own format, even once all processes are new.
func checkUnfinished(ctx context.Context, c *localcluster.Running) error {
	var err error
	if stored, marked := inNextFormat(c); stored || marked > 0 {
		err = fmt.Errorf("before the upgrade is finished, %d folders have the next format, and the store has packs of it: %v", marked, stored)
	}
	status, builds := operate(ctx, c, 1, "status"), operate(ctx, c, 1, "build", "list")
	return errors.Join(err, has(status, "You can still go back"), has(builds, rig.NextBuild))
}

// finish raises the format, and sees that every process then writes it, and that an old store server is refused.
func finish(ctx context.Context, c *localcluster.Running) error {
	for _, n := range []int{1, 2} { // A repeat does no harm.
		if err := has(operate(ctx, c, n, "upgrade", "finish"), fmt.Sprint("has format ", nextFormat), "error: <nil>"); err != nil {
			return err
		}
	}
	if status := operate(ctx, c, 3, "status"); strings.Contains(status, "UPGRADE") {
		return fmt.Errorf("the upgrade is still shown: %s", status)
	}
	ctx, cancel := context.WithTimeout(ctx, rig.Patience)
	defer cancel()
	for {
		stored, marked := inNextFormat(c)
		if stored && marked == len(c.Info().Processes)-len(c.Info().Role(localcluster.RoleRouter)) {
			return checkOldIsRefused(ctx, c, "store-4")
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("only %d folders have the next format, and the store has packs of it: %v", marked, stored)
		}
	}
}

func checkOldIsRefused(ctx context.Context, c *localcluster.Running, name string) error {
	p, _ := c.Info().Process(name)
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Wait(ctx)); err != nil {
		return err
	}
	out, _ := exec.CommandContext(ctx, rig.Program, p.Argv[1:]...).CombinedOutput()
	log, _ := os.ReadFile(p.Log())
	return errors.Join(has(string(out)+string(log), actor.ErrTooNew.Error()), c.Restart(name), c.Ready(ctx, name))
}

// inNextFormat reports whether the store has a pack of the next format, and counts the processes whose folders record that format.
func inNextFormat(c *localcluster.Running) (stored bool, marked int) {
	for _, p := range c.Info().Processes {
		if lock, _ := os.ReadFile(filepath.Join(p.Dir, "lock")); string(lock) == fmt.Sprintf("format %d\n", nextFormat) {
			marked++
		}
	}
	return holdsPackOf(nextFormat, filepath.Join(c.Info().StoreDirs()[0], "volumes", "*.dat")), marked
}

func holdsPackOf(format uint16, pattern string) bool {
	paths, _ := filepath.Glob(pattern)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, binary.LittleEndian.AppendUint16([]byte(pack.Magic), format))
	})
}

// logSlowest prints how long calls took that asked for no slow work, and what became of those that got no answer of the guest's.
func logSlowest(t *testing.T, h *checker.History) {
	for _, killed := range []bool{false, true} {
		var times []time.Duration
		var slowest checker.Op
		others := map[string]int{}
		for _, op := range h.Ops {
			inKill := slices.ContainsFunc(h.Faults, func(f checker.Fault) bool {
				return f.Kind == checker.FaultKill && f.Start <= op.Ended && op.Sent <= f.End
			})
			switch {
			case op.Kind != checker.Call || op.Invalid != "" || op.Work != (checker.Work{}) || inKill != killed:
			case op.OK():
				times = append(times, op.Ended-op.Sent)
				if op.Ended-op.Sent > slowest.Ended-slowest.Sent {
					slowest = op
				}
			default:
				others[op.Code+string(op.Failure)]++
			}
		}
		slices.Sort(times)
		if len(times) > 0 {
			t.Logf("during kills: %v. %d plain calls were answered, with p50 %v and p99 %v. The others: %v. The slowest took %v: %s",
				killed, len(times), times[len(times)/2], times[len(times)*99/100], others, slices.Max(times), &slowest)
		}
	}
}

func TestALoneNodeGoesToTheNextFormatByItself(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, old: filepath.Dir(rig.Program), new: filepath.Dir(rig.InstallNext(t))}
	c.Options = localcluster.Options{Program: rig.Program, Nodes: 1, Workers: 2, Args: args}
	c.Start(t)
	c.torpor("template", "create", "box", "--agent", "--rootfs", rig.Rootfs)
	c.torpor("actor", "create", "a", "--template", "box")
	want := c.torpor("actor", "exec", "a", "--", "sh", "-c", "head -c 1M /dev/urandom >/dev/shm/f; sha256sum /dev/shm/f")
	rig.Check(t, c.Stop())

	c.startNew()
	rig.Equal(t, "the digest of a file in memory", c.torpor("actor", "exec", "a", "--", "sha256sum", "/dev/shm/f"), want)
	members, err := c.Client(0).Members(t.Context())
	rig.Check(t, err)
	rig.Equal(t, "the cluster's format", members.Format, nextFormat)
	rig.Check(t, c.Stop())

	c.Options.Program = rig.Program
	rig.Check(t, has(fmt.Sprint(c.Launch()), actor.ErrTooNew.Error()))
}
