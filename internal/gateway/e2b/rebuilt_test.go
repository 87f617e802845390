package e2b

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

func TestAClientThatARebuildHasForgottenIsToldOfTheRollback(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, reg := t.Context(), registrytest.Start(t).Connect(t)
	self := actor.Node{Holder: actor.Holder{Node: "a", Boot: 1}}
	_, err := reg.Nodes().Join(ctx, self, time.Hour)
	check(err)
	uid, err := reg.Templates().Begin(ctx, "box", self.Holder)
	check(err)
	check(reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))
	ws := registry.Workspace{ID: "w", Template: "box", Ends: time.Now().Add(time.Hour)}
	early := addClient(&ws, 0)
	check(reg.Workspaces().Create(ctx, &ws, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	forgotten := addClient(&ws, 0)

	ws, _, err = registrytest.DumpOf(t, reg).Rebuild(t).Connect(t).Workspaces().Get(ctx, ws.ID)
	check(err)
	const rollbacks = 7
	late := addClient(&ws, 0)
	for _, c := range []client{creator, early, late, forgotten} {
		if c.told(ws) == rollbacks {
			t.Errorf("client %d counts as told, though only others were", c)
		}
		(&crashReport{to: c, rollbacks: rollbacks}).noteArrival(&ws)
		if c.told(ws) != rollbacks {
			t.Errorf("client %d would be told again", c)
		}
	}
	if h := holdersOf(ws); h.newest != 2 || h.at(1) != early || h.at(2) != late {
		t.Errorf("a search for a signature would try %+v, want the clients %d and %d", h, early, late)
	}
}
