package repair

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestFewNodesOfManySurvey(t *testing.T) {
	var nodes []string
	for i := range 1000 {
		nodes = append(nodes, fmt.Sprint("node-", i))
	}
	surveyors := 0
	for _, self := range nodes {
		if r := (repairer{Config: Config{Self: self, Nodes: func() []string { return nodes }}}); r.hasVolumes() {
			surveyors++
		}
	}
	if surveyors < seaweed.Volumes/2 || surveyors > seaweed.Volumes {
		t.Errorf("%d nodes survey the servers", surveyors)
	}
}

func TestAServersWordStandsUntilItGoesSilent(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	st, name := c.Store(""), c.Servers[0].Name
	var first *view
	storetest.Eventually(t, func() error {
		first = survey(t.Context(), st.Servers())
		if !first.states[name].up() || st.Servers()[0].Silent() {
			return fmt.Errorf("%s is not up", name)
		}
		return nil
	})
	c.Servers[0].Kill()
	if !first.renew(t.Context(), st.Servers(), time.Hour, 0).states[name].up() {
		t.Error("it was asked again at once")
	}
	if !first.renew(t.Context(), st.Servers(), 0, 0).states[name].lost {
		t.Error("its old word stood")
	}
	if !first.renew(t.Context(), st.Servers(), time.Hour, 0).states[name].lost {
		t.Error("its word stood after a call had failed")
	}
}

// Or else every pack that it held would be read from the other two, to no purpose.
func TestAServerThatDiedSinceTheSurveyIsTrusted(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	st, id := c.Store(""), storetest.NewID()
	storetest.Must(t, st.Put(t.Context(), id, storetest.Pack(id, 1000)))
	r := &repairer{store: st, repairing: newPace(1 << 30), Config: Config{
		Check: storetest.CheckPack, Stats: new(Stats), Log: storetest.Log(t), Link: new(iopriority.Link),
		Dead: func(context.Context, actor.PackID) (bool, error) {
			t.Error("the pack is being mended")
			return false, nil
		}}}
	storetest.Eventually(t, func() error {
		r.view.Store(survey(t.Context(), st.Servers()))
		for name, s := range r.view.Load().states {
			if !s.up() {
				return fmt.Errorf("%s is not up", name)
			}
		}
		return nil
	})
	c.Servers[0].Kill()
	if _, complete := r.review(t.Context(), r.view.Load(), seaweed.PlaceOf(id).Volume, &allowance{applies: r.Link.InUse}); complete {
		t.Error("the review is complete without that server")
	}
}
