package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// unfinishedForkLife is how long a fork lasts if the router that made it dies before it has made it a sandbox. It is a judgement.
const unfinishedForkLife = 10 * time.Minute

// createForks makes forks or a snapshot. A name that is taken is a conflict, although E2B would replace a snapshot.
func (s *Server) createForks(ctx context.Context, ws registry.Workspace, want actor.ForkTargets) (err error) {
	if ws, err = s.rebootIfTimedOut(ctx, ws); err != nil {
		return err
	}
	want.Call = rand.Uint64() // All the tries have it, since an earlier one may have made the targets.
	inDoubt := false
	for range maxAttempts {
		_, err = s.Router.Fork(ctx, requestFor(ctx, ws, peer.Request{ForkTargets: want}))
		s.Count(err, false)
		if actor.CodeOf(err) != actor.Unconfirmed {
			break
		}
		inDoubt = true
	}
	if inDoubt && (wasRefused(err) || actor.CodeOf(err) == actor.NotFound) {
		err = actor.Errorf(actor.Unconfirmed, "%v", err) // It speaks only for the last try.
	}
	return s.translateError(ctx, ws, anyClient, err)
}

func (s *Server) fork(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	body := struct {
		Timeout json.RawMessage
		Count   int
	}{Count: 1}
	if err := decode(r, &body); err != nil {
		return err
	}
	if body.Count < 1 || body.Count > actor.MaxForks {
		return actor.Errorf(actor.BadRequest, "count must be from 1 to %d: for more, make a snapshot", actor.MaxForks)
	}
	ids := make([]actor.ID, body.Count)
	for i := range ids {
		name, err := newName(r.Context(), g, i)
		ids[i] = actor.ID(name)
		if err != nil {
			return err
		}
	}
	if isRepeat(r.Context()) {
		return s.describeForksAgain(w, r, g, ids)
	}
	source, err := s.ownedWorkspace(r, g)
	if err != nil {
		return err
	}
	if source.Life, err = timeoutOf(body.Timeout); err != nil {
		return err
	}
	source.Env = nil // A fork begins with a checkpoint that has the variables.
	began, err := s.now(r.Context())
	if err != nil {
		return err
	}
	// The work goes on if the client leaves, so that no fork is left half made.
	ctx := context.WithoutCancel(r.Context())
	life := maxAttempts*stepTimeout(ctx) + unfinishedForkLife
	expiry := actor.Expiry{At: began.Wall.Add(life), NotBefore: began.Service + life}
	forkErr := s.createForks(ctx, source, actor.ForkTargets{Forks: ids, Expiry: expiry, Limits: actor.LimitChange{OnlyLower: !g.Admin()}})
	now, clockErr := s.now(ctx)
	results := make([]map[string]any, len(ids))
	var each errgroup.Group
	for i, id := range ids {
		each.Go(func() error {
			ws := startWorkspace(source, id, g, now)
			err := cmp.Or(forkErr, clockErr)
			if err == nil {
				err = callRegistry(ctx, actor.Unconfirmed, func(ctx context.Context) error {
					rec, _, err := s.Registry.Actors().Get(ctx, id)
					ws.UID = rec.UID
					if err == nil {
						err = s.Registry.Workspaces().Add(ctx, ws, rec)
					}
					return err
				})
			}
			if err != nil {
				s.discard(ctx, id)
				results[i] = map[string]any{"error": s.describeError(err)}
			} else {
				results[i] = map[string]any{"sandbox": s.access(r, g, ws, creator)}
			}
			return forkErr
		})
	}
	if err := each.Wait(); err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusCreated, results)
}

// describeForksAgain answers the repeat of a fork.
func (s *Server) describeForksAgain(w http.ResponseWriter, r *http.Request, g token.Grant, ids []actor.ID) error {
	var results []map[string]any
	for _, id := range ids {
		switch answer, err := s.accessAgain(r, g, id); {
		case err == nil:
			results = append(results, map[string]any{"sandbox": answer})
		case actor.CodeOf(err) == actor.Conflict:
			results = append(results, map[string]any{"error": s.describeError(err)})
		default:
			return err
		}
	}
	return httpx.Reply(w, http.StatusCreated, results)
}

func describeSnapshot(own, given string) any {
	return map[string]any{"snapshotID": own, "names": []string{cmp.Or(given, own)}}
}

// snapshotName returns Torpor's name for the snapshot that a call makes. id is NAME, NAME:TAG or empty.
func snapshotName(ctx context.Context, g token.Grant, id string) (string, error) {
	if id == "" {
		return newName(ctx, g, 0)
	}
	name, tag := splitTag(id)
	own := name
	var err error
	if actor.CheckName("", name) != nil || !g.Allows(actor.ID(name)) { // Unlike a build's, its name may have a tagSeparator.
		own, err = nameToMake(g, name)
	}
	if err == nil && nameOfTag(own, tag) != own {
		err = checkTags(own, []string{tag})
	}
	own = nameOfTag(own, tag)
	return own, cmp.Or(err, g.CheckSnapshotName(own), base.CheckSnapshotName(g, own))
}

func (s *Server) snapshot(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct {
		Name   string
		Memory *bool
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	if isFalse(body.Memory) {
		return actor.Errorf(unsupported, "Torpor does not support a snapshot of files alone: pause with keepMemory: false, and then make one")
	}
	name, err := snapshotName(r.Context(), g, body.Name)
	if err != nil {
		return err
	}
	given := givenName(name, strings.TrimSuffix(strings.TrimSuffix(body.Name, ":"+defaultTag), ":latest"))
	if !isRepeat(r.Context()) {
		ws, err := s.ownedWorkspace(r, g)
		if err == nil {
			err = s.createForks(r.Context(), ws, actor.ForkTargets{Snapshot: name, E2BName: given})
		}
		if err != nil {
			return err
		}
	}
	return httpx.Reply(w, http.StatusCreated, describeSnapshot(name, given))
}

func (s *Server) listSnapshots(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	q := r.URL.Query()
	limit, err := pageSizeOf(q)
	if err != nil {
		return err
	}
	if err := s.ChargeList(r); err != nil {
		return err
	}
	name, err := s.findTagged(r.Context(), g, q.Get("name"))
	if err != nil {
		return err
	}
	source := actorOf(q.Get("sandboxID"))
	page := []any{}
	var last, next string
	err = s.eachTemplate(r.Context(), g.Name, q.Get("nextToken"), func(t actor.Template) bool {
		visible := t.Snapshot && g.SeesTemplate(t)
		wanted := (name == "" || t.Name == name) && (source == "" || t.Of == source)
		if !visible || !wanted {
			return true
		}
		if len(page) == limit {
			next = last
			return false
		}
		page = append(page, describeSnapshot(t.Name, t.E2BName))
		last = t.Name
		return true
	})
	if err != nil {
		return err
	}
	return replyPage(w, page, next)
}

func (s *Server) deleteSnapshot(w http.ResponseWriter, r *http.Request, g token.Grant, name string) error {
	if err := g.CheckSnapshotName(name); err != nil {
		return err
	}
	return httpx.NoContent(w, callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error {
		t, err := s.Registry.Templates().Get(ctx, name)
		if err != nil {
			return s.Registry.AwaitOutcome(ctx, err)
		}
		if !t.Snapshot {
			return actor.Errorf(actor.Forbidden, "template %q is no snapshot: use torpor template delete", name)
		}
		if err := g.CheckSnapshot(t); err != nil {
			return err
		}
		return s.Registry.Templates().Delete(ctx, name)
	}))
}
