// Package fullcount rehearses `torpor bench full-count` at a small size, with each machine in a network namespace.
package fullcount

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/fullcount"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m, nil) }

// machines are network namespaces on one bridge, which leads nowhere else. They end with the namespace of the tests.
type machines struct {
	t     *testing.T
	name  string
	dir   string
	hosts []string
}

// sets counts the sets of machines, each of which has a bridge of its own.
var sets atomic.Int32

func (m *machines) namespace(place int) string { return fmt.Sprint(m.name, "-", place) }

func newMachines(t *testing.T, dir string, count int) *machines {
	m := &machines{t: t, dir: dir, name: fmt.Sprint("set", sets.Add(1))}
	m.ip("link add name %s up type bridge", m.name)
	for place := range count {
		m.hosts = append(m.hosts, fmt.Sprint("10.1.0.", place+1))
		ns := m.namespace(place)
		m.ip("netns add %s", ns)
		m.ip("link add name %s up master %s type veth peer name eth0 netns %[1]s", ns, m.name)
		m.ip("-netns %s address add %s/24 dev eth0", ns, m.hosts[place])
		m.ip("-netns %s link set dev eth0 up", ns)
		m.ip("-netns %s link set dev lo up", ns)
	}
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := filepath.Glob(filepath.Join(dir, "*", "*", "node", "log"))
			for _, path := range logs {
				log, _ := os.ReadFile(path)
				t.Logf("the end of %s:\n%s", path, log[max(0, len(log)-4000):])
			}
		}
		m.mustRun("stop")
	})
	return m
}

func (m *machines) ip(format string, args ...any) {
	if out, err := exec.Command("ip", strings.Fields(fmt.Sprintf(format, args...))...).CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
}

// run runs a step on all machines at once, and returns what they printed.
func (m *machines) run(step string, args ...string) (string, error) {
	outs := make([]string, len(m.hosts))
	errs := make([]error, len(m.hosts))
	var all sync.WaitGroup
	for place := range m.hosts {
		all.Go(func() {
			own := fmt.Sprint(place)
			argv := slices.Concat([]string{"--net=/run/netns/" + m.namespace(place), rig.Program, "bench", "full-count", step,
				"--plan", filepath.Join(m.dir, "plan"), "--machines", strings.Join(m.hosts, ","), "--place", own,
				"--dir", filepath.Join(m.dir, own), "--out", filepath.Join(m.dir, "out", own), "--limit", rig.Patience.String()}, args)
			out, err := exec.Command("nsenter", argv...).CombinedOutput()
			outs[place] = string(out)
			errs[place] = err
		})
	}
	all.Wait()
	return strings.Join(outs, ""), errors.Join(errs...)
}

func (m *machines) mustRun(step string, args ...string) string {
	m.t.Helper()
	out, err := m.run(step, args...)
	m.t.Log("\n" + out)
	rig.Check(m.t, err)
	return out
}

// soon returns a value for --at that leaves a busy machine time to start eight commands.
func soon() string { return fmt.Sprint("--at=", time.Now().Add(8*time.Second).Unix()) }

// tinyPlan has the command write a plan, and shrinks that.
func tinyPlan(t *testing.T, dir string) fullcount.Plan {
	out, err := exec.Command(rig.Program, "bench", "full-count", "size", "--plan", dir, "--servers=3", "--registered=3500").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	plan, err := fullcount.ReadPlan(dir)
	rig.Check(t, err)
	plan.Active = 11
	plan.Cold = 5
	plan.Workers = 6
	plan.Rate = 1
	plan.Wakes = 0.8
	plan.TemplateScale = 0.01
	plan.NodeCache = 256 << 20
	plan.JudgedActors = 4
	plan.JudgedRate = 2
	rig.Check(t, plan.Write(dir))
	return plan
}

func TestEveryStepOfTheFullCountRunsOnSmallMachines(t *testing.T) {
	t.Parallel()
	dir := rig.TempDir(t)
	plan := tinyPlan(t, filepath.Join(dir, "plan"))
	m := newMachines(t, dir, plan.Machines())

	m.mustRun("setup")
	m.mustRun("setup")
	if out, err := m.run("fill", "--limit=100ms"); err == nil || !strings.Contains(out, "100ms are up") {
		t.Errorf("a fill with too little time ended with %v: %s", err, out)
	}
	m.mustRun("register")
	m.mustRun("fill")
	if out := m.mustRun("fill"); strings.Count(out, " 0 answers checked") != plan.Clients {
		t.Error("actors that were ready have been filled again")
	}
	models := filepath.Join(dir, "3", plan.Name, "actors") // Place 3 is the first client.
	beforeLoad, err := os.ReadFile(models)
	rig.Check(t, err)
	m.mustRun("load", soon(), "steady=3s", "storm=3s", "stall=21s", "loss=21s")
	if out, err := report(dir); err == nil || !strings.Contains(err.Error(), "has audited only 0") {
		t.Errorf("before the audit, the report ends with %v: %.1000s", err, out)
	}
	m.mustRun("audit")
	if out, err := m.run("load", "--at=1", "steady"); err == nil || strings.Count(out, "was to begin") != len(m.hosts) {
		t.Errorf("a load whose time had passed ended with %v: %s", err, out)
	}

	text, err := report(dir)
	t.Log("\n" + text)
	rig.Check(t, err)
	for _, want := range []string{"not the full count", "Every promise was kept", "2 of 2 faults struck live work"} {
		if !strings.Contains(text, want) {
			t.Errorf("the report lacks %q", want)
		}
	}
	text, err = report(dir, "--json")
	rig.Check(t, err)
	merged := new(bench.Report)
	rig.Check(t, json.Unmarshal([]byte(text), merged))
	checkMerged(t, plan, merged)

	// To a client that knows nothing of the load, the bytes of the real guests are now wrong.
	rig.Check(t, os.WriteFile(models, beforeLoad, 0o600))
	if out, err := m.run("audit"); err == nil || !strings.Contains(out, "an answer was wrong") {
		t.Errorf("an audit of wrong bytes ended with %v: %s", err, out)
	}
	if _, err := report(dir); err == nil || !strings.Contains(err.Error(), "answers were wrong") {
		t.Errorf("after wrong answers, the report ends with %v", err)
	}
}

func report(dir string, args ...string) (string, error) {
	out, err := exec.Command(rig.Program, append([]string{"bench", "full-count", "report", filepath.Join(dir, "out")}, args...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return string(out), err
}

func checkMerged(t *testing.T, plan fullcount.Plan, merged *bench.Report) {
	rig.Equal(t, "phases", len(merged.Phases), 4)
	served := 0
	stormed := map[string]bool{}
	for _, phase := range merged.Phases {
		for _, s := range phase.Samples {
			if s.Error == "" {
				served++
			}
			if s.Group == "storm" {
				stormed[s.Actor] = true
			}
			if s.Group == "storm" && s.Error == "" {
				rig.Equal(t, s.Actor+" woke from", s.From, "remote")
			}
		}
	}
	rig.Equal(t, "cold actors that were called, by either client", len(stormed), plan.Cold)
	// Each actor also answers once when it is filled, and once in the audit.
	if want := served + 2*merged.Actors; merged.Checked < want || served <= plan.Cold {
		t.Errorf("%d requests were served, and %d answers were checked, of at least %d", served, merged.Checked, want)
	}
}
