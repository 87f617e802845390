package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

// selection is which actors a list is to have.
type selection struct {
	prefix, template, state string
	labels                  map[string]string
	// unusedSince, unless it is zero, keeps the actors that have had no work since then.
	unusedSince time.Time
}

func selectionOf(r *http.Request) (sel selection, err error) {
	q := r.URL.Query()
	sel = selection{prefix: q.Get("prefix"), template: q.Get("template"), state: q.Get("state")}
	for _, name := range []string{"labels", "template", "state", "unused_for"} {
		if q.Has(name) && q.Get(name) == "" { // A script's variable may be unset, and it may be about to delete what it lists.
			return sel, actor.Errorf(actor.BadRequest, "the parameter %s is empty: give it a value, or leave it out", name)
		}
	}
	if !slices.Contains([]string{"", "running", "waiting", "asleep"}, sel.state) {
		return sel, actor.Errorf(actor.BadRequest, "state must be running, waiting or asleep, not %.40q", sel.state)
	}
	if text := q.Get("unused_for"); text != "" {
		unused, err := time.ParseDuration(text)
		if err != nil || unused <= 0 {
			return sel, actor.Errorf(actor.BadRequest, "unused_for must be a duration, such as 90s or 720h, not %.40q", text)
		}
		sel.unusedSince = time.Now().Add(-unused)
	}
	sel.labels, err = actor.ParseLabels(q.Get("labels"))
	return sel, err
}

func (sel selection) leavesOut(a actorJSON) bool {
	// The date of use is stored only with a checkpoint.
	hasUnsavedWork := a.Node != "" && a.Epoch > a.Checkpoint
	// An older release noted no use, so an actor that has run, and has no date of use, may have run at any time.
	mayBeInUse := a.State != "asleep" || hasUnsavedWork || a.Usage.LastUse.IsZero() && (a.Epoch > 0 || a.Created.IsZero()) ||
		a.Usage.LastUse.After(sel.unusedSince) || a.Created.After(sel.unusedSince)
	return !a.Has(sel.labels) ||
		sel.template != "" && a.Template != sel.template ||
		sel.state != "" && a.State != sel.state ||
		!sel.unusedSince.IsZero() && mayBeInUse
}

// candidates reads a page of the actors that the caller sees, and that have the selection's prefix and first label.
// Each of those is one range of the registry.
func (s *server) candidates(r *http.Request, sel selection, limit int) (page []actor.Record, next actor.ID, err error) {
	g := grantOf(r)
	isOthers := func(rec actor.Record) bool { return !g.Sees(rec.ID) || !strings.HasPrefix(string(rec.ID), sel.prefix) }
	after := actor.ID(r.URL.Query().Get("after"))
	if len(sel.labels) > 0 && g.Scope != token.ScopeActor {
		prefix := max(sel.prefix, g.Name)
		if !strings.HasPrefix(prefix, min(sel.prefix, g.Name)) {
			return nil, "", nil
		}
		key, _, _ := strings.Cut(r.URL.Query().Get("labels"), "=")
		page, next, err = s.Registry.Labels().List(r.Context(), key, sel.labels[key], prefix, after, limit)
		return slices.DeleteFunc(page, isOthers), next, err
	}

	// One more record is read than is shown. The registry's own word on whether there are more would reveal actors that
	// this token may not see.
	after = max(after, justBefore(g.Name), justBefore(sel.prefix))
	for {
		read, more, err := s.Registry.Actors().List(r.Context(), after, limit+1)
		if err != nil || len(read) == 0 {
			return page, "", err
		}
		after = read[len(read)-1].ID
		more = more && g.Scope != token.ScopeActor && strings.HasPrefix(string(after), g.Name) && strings.HasPrefix(string(after), sel.prefix)
		isShort := more && len(read) <= limit // Large records make a short page.
		page = append(page, slices.DeleteFunc(read, isOthers)...)
		if shown := min(limit, len(page)-1); shown == limit || isShort && shown > 0 {
			return page[:shown], page[shown-1].ID, nil
		}
		if !more {
			return page, "", nil
		}
	}
}
