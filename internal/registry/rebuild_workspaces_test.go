package registry

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestAWorkspaceIsPausedAtATimeoutThatARestoreHasSpared(t *testing.T) {
	w := Workspace{ID: "a", Ends: time.Unix(1, 0)}
	write := must((&rebuildRules{backup: noon}).apply(kv.Change{Key: schema.WorkspaceKey(w.ID), Value: kv.EncodeJSON(w)}))
	check(json.Unmarshal(write.GetRequestPut().Value, &w))
	equal(t, "whether it is paused", w.IsPaused(), true)
	equal(t, "what its timer does", w.timeout().Do, actor.DoPause)
	w.ExtendTimeout(Moment{Wall: time.Now()}, time.Hour)
	equal(t, "what the timer of its next timeout does", w.timeout().Do, actor.DoDelete)
}
