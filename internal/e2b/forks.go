package e2b

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/base"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/token"
)

// templateName drops the tag that E2B gives a template that has only one version.
func templateName(id string) string {
	return strings.TrimSuffix(strings.TrimSuffix(id, ":default"), ":latest")
}

// foreignSnapshot refuses one. A snapshot's name counts as an actor's id, since it holds all that an actor knew.
func foreignSnapshot(g token.Grant, name string) error {
	return actor.Errorf(actor.Forbidden, "this token is %v: a snapshot needs one that would allow an actor called %.80q", g, name)
}

// beget makes forks or a snapshot, and reports whether this call made them. They are safe to ask for twice.
func (s *Server) beget(ctx context.Context, ws registry.Workspace, want actor.Offspring) (created bool, err error) {
	for try := range tries {
		forked, failed := s.Router.Fork(ctx, requestFor(ctx, ws, peer.Request{Offspring: want}))
		created, err = forked.Created || try > 0, failed
		s.Count(err, false)
		if actor.CodeOf(err) != actor.Unconfirmed {
			break
		}
	}
	return created, s.explain(ctx, ws, err)
}

func (s *Server) fork(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	body := struct {
		Timeout *int32
		Count   int
	}{Count: 1}
	if err := decode(r, &body); err != nil {
		return err
	}
	if body.Count < 1 || body.Count > actor.MaxForks {
		return actor.Errorf(actor.BadRequest, "count must be from 1 to %d: for more, make a snapshot", actor.MaxForks)
	}
	source, err := s.owned(r, g)
	if err != nil {
		return err
	}
	if source.Life, err = lifeOf(body.Timeout); err != nil {
		return err
	}
	source.Env = nil // a fork begins with a checkpoint that has them
	ids := make([]actor.ID, body.Count)
	for i := range ids {
		name, err := newName(g)
		ids[i] = actor.ID(name)
		if err != nil {
			return err
		}
	}
	// It goes on without its client, or it could leave forks that have no timeout.
	ctx := context.WithoutCancel(r.Context())
	_, unborn := s.beget(ctx, source, actor.Offspring{Forks: ids})
	now, unread := s.now(ctx)
	results := make([]map[string]any, len(ids))
	var each errgroup.Group
	for i, id := range ids {
		each.Go(func() error {
			ws := born(source, id, g, now)
			err := cmp.Or(unborn, unread)
			if err == nil {
				err = briefly(ctx, actor.Unconfirmed, func(ctx context.Context) error {
					rec, _, err := s.Registry.Get(ctx, id)
					if ws.UID = rec.UID; err == nil {
						err = s.Registry.Workspaces().Add(ctx, ws)
					}
					return err
				})
			}
			if err != nil {
				s.discard(ctx, id)
				results[i] = map[string]any{"error": s.describeError(err)}
			} else {
				results[i] = map[string]any{"sandbox": s.access(r, g, ws)}
			}
			return unborn
		})
	}
	if err := each.Wait(); err != nil {
		return err
	}
	return reply(w, http.StatusCreated, results)
}

func describeSnapshot(name string) any {
	return map[string]any{"snapshotID": name, "names": []string{name}}
}

func (s *Server) snapshot(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct{ Name string }
	if err := decode(r, &body); err != nil {
		return err
	}
	ws, err := s.owned(r, g)
	if err != nil {
		return err
	}
	name := templateName(body.Name)
	if name == "" {
		name, err = newName(g)
	} else if err = actor.CheckName("snapshot name", name); err == nil && !g.Allows(actor.ID(name)) {
		err = foreignSnapshot(g, name)
	}
	if err = cmp.Or(err, base.CheckSnapshotName(g, name)); err != nil {
		return err
	}
	created, err := s.beget(r.Context(), ws, actor.Offspring{Snapshot: name})
	if err != nil {
		return err
	} else if !created { // E2B would replace it, so the caller must not take the old one for the new
		return actor.Errorf(actor.Conflict, "snapshot %q exists, and cannot be replaced: delete it first, or use another name", name)
	}
	return reply(w, http.StatusCreated, describeSnapshot(name))
}

func (s *Server) listSnapshots(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	q := r.URL.Query()
	limit, err := limitOf(q)
	if err != nil {
		return err
	}
	var all []actor.Template
	if err := briefly(r.Context(), actor.NotDelivered, func(ctx context.Context) (err error) {
		all, err = s.Registry.Templates(ctx)
		return err
	}); err != nil {
		return err
	}
	name := templateName(q.Get("name"))
	source := actor.ID(q.Get("sandboxID"))
	after := q.Get("nextToken")
	page := []any{}
	for _, t := range all {
		if !t.Snapshot || !g.Sees(actor.ID(t.Name)) || t.Name <= after || name != "" && t.Name != name || source != "" && t.Of != source {
			continue
		}
		if len(page) == limit {
			return replyPage(w, page, after)
		}
		page = append(page, describeSnapshot(t.Name))
		after = t.Name
	}
	return replyPage(w, page, "")
}

func (s *Server) deleteSnapshot(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	name := templateName(r.PathValue("name"))
	if !g.Allows(actor.ID(name)) {
		return foreignSnapshot(g, name)
	}
	return noContent(w, briefly(r.Context(), actor.Unconfirmed, func(ctx context.Context) error {
		t, err := s.Registry.Template(ctx, name)
		if err != nil {
			return err
		} else if !t.Snapshot {
			return actor.Errorf(actor.Forbidden, "template %q is no snapshot: use torpor template delete", name)
		}
		return s.Registry.DeleteTemplate(ctx, name)
	}))
}
