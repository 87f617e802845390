package bench

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

var (
	threeClients = SharedCrowd{Name: "c", Active: 200, Cold: 50, Workers: 8, Clients: 3, ActorScale: 0.1, TemplateScale: 1}
	stormyLoad   = Load{Start: time.Unix(1e9, 0), LeadIn: 5 * time.Second, Rate: 10, Parts: []Part{
		{Stretch: Stretch{"steady", time.Minute}},
		{Stretch: Stretch{"storm", 30 * time.Second}, Storm: true, For: 20 * time.Second},
	}}
)

func TestTheClientsSharesMakeUpTheWholeLoad(t *testing.T) {
	t.Parallel()
	var all []workload.Arrival
	for client := range threeClients.Clients {
		for _, a := range stormyLoad.arrivalsOf(threeClients, client) {
			a.Actor = a.Actor*threeClients.Clients + client
			all = append(all, a)
		}
	}
	// The load has 95 s of steady traffic, and the storm.
	if want := stormyLoad.draw(threeClients); len(want) != 95*10+50 || !slices.Equal(workload.Sort(all), want) {
		t.Errorf("the shares have %d arrivals, which are not the %d of the whole", len(all), len(want))
	}
}

func TestMergedRecordsGiveWhatOneClientWouldHaveFound(t *testing.T) {
	t.Parallel()
	newPlayed := func() *Played { return &Played{Counters: make([]map[string]float64, len(stormyLoad.Parts))} }
	whole := newPlayed()
	shares := []*Played{newPlayed(), newPlayed(), newPlayed()}
	whole.Counters = []map[string]float64{{"torpor_store_reads_total": 70}, {"torpor_store_reads_total": 20}}
	shares[0].Counters = whole.Counters
	for i, a := range stormyLoad.draw(threeClients) {
		client := a.Actor % len(shares)
		// The clients' times differ widely, so that no mean or maximum of their percentiles is right.
		s := Sample{At: a.At.Seconds(), Group: a.Group, From: wokeFrom[i%4], Latency: Millis(i%97 + 1000*client*client)}
		if i%50 == 0 {
			s = Sample{At: s.At, Latency: never, Error: "gave up"}
		}
		whole.Samples = append(whole.Samples, s)
		shares[client].Samples = append(shares[client].Samples, s)
	}
	text, err := json.Marshal(shares)
	var fetched []*Played
	if err := errors.Join(err, json.Unmarshal(text, &fetched)); err != nil {
		t.Fatal(err)
	}

	got := threeClients.Merge(stormyLoad, fetched)
	if want := threeClients.Merge(stormyLoad, []*Played{whole}); !reflect.DeepEqual(got, want) {
		t.Errorf("got the rows %+v, want %+v", got[0].Rows, want[0].Rows)
	}
	if all := got[0].Rows[0]; all.Unserved == 0 || all.Latency.P99 != never {
		t.Errorf("one request in 50 was never served, and the row is %+v", all)
	}
	if reads := got[1].Counters["torpor_store_reads_total"]; reads != 20 {
		t.Errorf("the storm had %v reads, want 20", reads)
	}
}

// filledShare returns the share of a client in file, with a model for each actor.
func filledShare(t *testing.T, file string) *Share {
	sh := openShare(t, file)
	for _, s := range sh.actors {
		s.model = model.New(threeClients.Shape(), newRand())
	}
	if err := sh.save(); err != nil {
		t.Fatal(err)
	}
	return sh
}

func openShare(t *testing.T, file string) *Share {
	sh, err := OpenShare(ShareConfig{SharedCrowd: threeClients, Client: 2, File: file, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sh.Close() })
	return sh
}

func TestAShareTrustsNoModelsThatAKilledStepHasOutdated(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "actors")
	sh := filledShare(t, file)
	err := sh.change(t.Context(), func() error {
		if openShare(t, file).requireFilled() == nil {
			t.Error("had the step been killed now, the next would have used the old models")
		}
		sh.actors[0].model.Next()
		return context.DeadlineExceeded
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the step ended with %v", err)
	}
	if id := openShare(t, file).actors[0].model.Next().ID; id != 2 {
		t.Errorf("after a step that ran out of time, the next request has the id %d, want 2", id)
	}
}

func TestAStormNeedsColdActors(t *testing.T) {
	t.Parallel()
	sh := filledShare(t, filepath.Join(t.TempDir(), "actors"))
	if first := sh.coldActors()[0].id; first != "c-200" {
		t.Errorf("the first cold actor is %s, want c-200", first)
	}
	if _, err := sh.Play(t.Context(), stormyLoad); err == nil || !strings.Contains(err.Error(), "have been woken") {
		t.Errorf("got %v", err)
	}
}

func TestAFillIsNotKeptAfterARollback(t *testing.T) {
	t.Parallel()
	for _, rollbacks := range []string{"0", "1"} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Torpor-Rollbacks", rollbacks)
			_, _ = io.WriteString(w, "{}")
		}))
		defer node.Close()
		r := &run{target: &target{routers: []*client.Client{client.New(node.URL, "token")}, usableRouters: 1}}
		if err := r.keepFill(t.Context(), &benchActor{id: "a"}); (err == nil) != (rollbacks == "0") {
			t.Errorf("after %s rollbacks, the fill ended with %v", rollbacks, err)
		}
	}
}

func TestAThrashReplacesTheTrafficAndGoesOnRoundTheActors(t *testing.T) {
	t.Parallel()
	load := Load{Start: time.Unix(1e9, 0), Rate: 10, Parts: []Part{
		{Stretch: Stretch{"light", 10 * time.Second}, Thrash: 0.5},
		{Stretch: Stretch{"heavy", 10 * time.Second}, Thrash: 2},
	}}
	arrivals := load.draw(threeClients)
	if len(arrivals) != 80+320 { // Eight workers serve 16 a second.
		t.Errorf("there are %d arrivals", len(arrivals))
	}
	for i, a := range arrivals {
		if a.Actor != i%240 {
			t.Fatalf("arrival %d is for actor %d", i, a.Actor)
		}
	}
}

func TestAFaultsBystandersUsedNeitherItsNodeNorItsRouter(t *testing.T) {
	t.Parallel()
	load := Load{Start: time.Unix(1e9, 0), Parts: []Part{
		{Stretch: Stretch{"stall", time.Minute}, Fault: true, Node: "n1", Router: "r1", After: 10 * time.Second, For: 20 * time.Second},
	}}
	played := &Played{Counters: make([]map[string]float64, 1), Samples: []Sample{
		{At: 5, LastNode: "n2", Router: "r2", Latency: 1},
		{At: 11, LastNode: "n1", Router: "r2", Latency: 2},
		{At: 12, LastNode: "n2", Router: "r1", Latency: 3},
		{At: 13, LastNode: "n2", Router: "r2", Latency: 4},
	}}
	if got := threeClients.Merge(load, []*Played{played})[0].Bystanders().Rows[0]; got.Requests != 1 || got.Latency.Max != 4 {
		t.Errorf("the bystanders are %+v", got)
	}
}
