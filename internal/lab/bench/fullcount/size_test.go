package fullcount

import (
	"maps"
	"math"
	"os"
	"strings"
	"testing"
	"time"
)

var eightCores = Order{Cores: 8, Disk: 24 << 30, Registered: FullRegistered}

func mustSize(t *testing.T, o Order, c Costs) Plan {
	t.Helper()
	p, err := Size(o, c)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestAPlanHasCoresForItsWakesAndLeavesTheDisksHalfEmpty(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		wakesPerCore float64
		servers      int
	}{
		{0.46, 192},
		{5, 124}, // The disks decide this one.
	} {
		costs := Unrehearsed
		costs.WakesPerCore = c.wakesPerCore
		p := mustSize(t, eightCores, costs)
		used := int64(p.Active+p.Cold) * (copies*p.Shape().Size() + costs.ActorDisk) / int64(p.Servers)
		if p.Servers != c.servers || !p.isFull() || used > 12<<30 || used < 11<<30 {
			t.Errorf("at %v wakes a core, %d servers have %s each, for %s", c.wakesPerCore, p.Servers, bytesText(used), p.counts())
		}
	}
}

func TestARehearsalsServersAreAsBusyAsAtTheFullCount(t *testing.T) {
	t.Parallel()
	full := mustSize(t, eightCores, Unrehearsed)
	order := eightCores
	order.Servers = 11
	small := mustSize(t, order, Unrehearsed)
	if small.Machines() != 16 || small.isFull() || small.Shape() != full.Shape() {
		t.Errorf("%d machines, with %s", small.Machines(), small.counts())
	}
	perServer := func(p Plan) []float64 {
		n := float64(p.Servers)
		return []float64{float64(p.Active) / n, float64(p.Cold) / n, float64(p.Workers) / n, p.Rate / n, float64(p.NodeMemory)}
	}
	for i, want := range perServer(full) {
		if got := perServer(small)[i]; math.Abs(got/want-1) > 0.01 {
			t.Errorf("a server has %v, want %v", perServer(small), perServer(full))
		}
	}
}

func TestAnEditedPlanIsReadAsEditorsSaveItOrRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	want := mustSize(t, eightCores, Unrehearsed)
	if err := want.Write(dir); err != nil {
		t.Fatal(err)
	}
	clean, _ := os.ReadFile(planPath(dir))
	read := func(text string) (Plan, error) {
		if err := os.WriteFile(planPath(dir), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadPlan(dir)
	}
	if got, err := read("\ufeff" + strings.ReplaceAll(string(clean), "\n", "\r\n")); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	for from, to := range map[string]string{`"servers"`: `"srevers"`, `"count-`: `"../`, `"clients": 4`: `"clients": 0`} {
		if _, err := read(strings.Replace(string(clean), from, to, 1)); err == nil {
			t.Errorf("a plan with %s was accepted", to)
		}
	}
}

func TestTheFullPhasesAreThoseOfTheTarget(t *testing.T) {
	t.Parallel()
	p := mustSize(t, eightCores, Unrehearsed)
	load, err := p.Schedule(time.Unix(1e9, 0), 1, []string{"steady", "storm", "stall", "loss"})
	if err != nil {
		t.Fatal(err)
	}
	parts := load.Parts
	if parts[0].Length != 5*time.Minute || parts[1].For != time.Minute || parts[2].For != 20*time.Second || parts[3].For <= lease {
		t.Errorf("the parts are %+v", parts)
	}
	for _, bad := range []string{"calm", "steady=soon", "steady=0s", "loss loss"} {
		if _, err := p.Schedule(time.Unix(1e9, 0), 1, strings.Fields(bad)); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestAHundredthHasThreeZonesThatEachHoldACopy(t *testing.T) {
	t.Parallel()
	p, err := Hundredth(eightCores)
	if err != nil || !p.isHundredth() {
		t.Fatalf("got %s, %v", p.counts(), err)
	}
	zones := map[string]int{}
	for place := range p.Machines() {
		if p.hasStore(place) {
			zones[p.zoneOf(place)]++
		}
	}
	if want := map[string]int{"servers": 16, "stores-0": 16, "stores-1": 16}; !maps.Equal(zones, want) {
		t.Errorf("the zones are %v, want %v", zones, want)
	}
	if _, err := Hundredth(Order{Cores: 4, Disk: 16 << 30, Registered: FullRegistered}); err == nil {
		t.Error("disks of 16 GiB were accepted")
	}
}
