package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
)

const (
	// agentVersion tells the SDK what it may ask of the guest agent.
	agentVersion = "0.6.4"
	// maxGrants is how many API keys can have a working access token for one E2B sandbox's ports and signed URLs at a time.
	maxGrants = 8
	// pauseWait is how long a pause first waits for calls in progress.
	pauseWait = time.Second

	// defaultPage and maxPage are the default and the largest number of items in one page of a list.
	defaultPage = 100
	maxPage     = 1000
)

func stateOf(ws registry.Workspace) string {
	if ws.IsPaused() {
		return "paused"
	}
	return "running"
}

// load reads an E2B sandbox's workspace, and its actor's record.
func (s *Server) load(ctx context.Context, id actor.ID) (ws registry.Workspace, rec actor.Record, err error) {
	if actor.CheckName("", string(id)) != nil {
		return ws, rec, actor.Errorf(actor.NotFound, "there is no sandbox %.80q", id)
	}
	err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		ws, rec, err = s.Registry.Workspaces().Get(ctx, id)
		return err
	})
	return ws, rec, err
}

func forbidden(g token.Grant, id actor.ID) error {
	return actor.Errorf(actor.Forbidden, "this token is %v: use one that allows sandbox %.80q", g, id)
}

// loadOwned is load, for the E2B sandbox that a call's path names, if g allows it.
func (s *Server) loadOwned(r *http.Request, g token.Grant) (registry.Workspace, actor.Record, error) {
	id := actorOf(r.PathValue("id"))
	if !g.Allows(id) {
		return registry.Workspace{}, actor.Record{}, forbidden(g, id)
	}
	s.tellings.await(r, id)
	return s.load(r.Context(), id)
}

// ownedWorkspace is loadOwned, without the record.
func (s *Server) ownedWorkspace(r *http.Request, g token.Grant) (registry.Workspace, error) {
	ws, _, err := s.loadOwned(r, g)
	return ws, err
}

func (s *Server) templateOf(ctx context.Context, rec actor.Record) (t actor.Template, err error) {
	err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		t, err = s.Registry.Templates().Of(ctx, rec)
		return err
	})
	return t, err
}

// now reads the clocks that a timeout is set by.
func (s *Server) now(ctx context.Context) (now registry.Moment, err error) {
	err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		now.Service, err = s.Registry.ServiceClock().Now(ctx)
		return err
	})
	now.Wall = time.Now().UTC()
	return now, err
}

// change edits a workspace in the registry, and returns the new version once the store's catalog has it.
func (s *Server) change(
	ctx context.Context, ws registry.Workspace, change func(*registry.Workspace) error,
) (now registry.Workspace, err error) {
	err = callRegistry(ctx, actor.Unconfirmed, func(ctx context.Context) error {
		now, err = s.Registry.Workspaces().Change(ctx, ws, change)
		return s.Registry.AwaitOutcome(ctx, err)
	})
	return now, err
}

// changeTimeout is change, for a change that sets the timeout. It reads the clocks after the version of ws that it replaces.
// Otherwise a router that had stalled could replace a later timeout with one that has already run out.
func (s *Server) changeTimeout(
	ctx context.Context, ws registry.Workspace, change func(*registry.Workspace, registry.Moment) error,
) (registry.Workspace, error) {
	return s.change(ctx, ws, func(ws *registry.Workspace) error {
		now, err := s.now(ctx)
		if err != nil {
			return actor.Errorf(actor.Unconfirmed, "%v", err) // An earlier try of this change may have been stored.
		}
		return change(ws, now)
	})
}

// accessGrant returns the grant of an access token. Such a token gets handed on, and may never expire, so it has a
// scope of its own. As a token for the actor, it could put off the timeout, and once the E2B sandbox was gone, make a
// new actor of any template.
func accessGrant(g token.Grant, id actor.ID) token.Grant {
	if g = g.For(id); g.Scope == token.ScopeActor {
		g.Scope = token.ScopeInside
	}
	return g
}

// checkAccessToken is check, for a call into an E2B sandbox. It is the only place where token.ScopeInside allows
// anything.
func (s *Server) checkAccessToken(ctx context.Context, text, advice string) (token.Grant, error) {
	g, err := s.check(ctx, text, advice)
	if g.Scope == token.ScopeInside {
		g.Scope = token.ScopeActor
	}
	return g, err
}

// access returns the answer that lets a client into an E2B sandbox. Its tokens end when the API key does.
func (s *Server) access(r *http.Request, g token.Grant, ws registry.Workspace, c client) map[string]any {
	s.signers.remember(ws)
	text := s.Tokens.Mint(accessGrant(g, ws.ID))
	shown := s.shownID(r, g, ws)
	known := shown
	if asked := r.PathValue("id"); actorOf(asked) == ws.ID {
		known = asked // After a connect, the SDK goes on with the id that it was given.
	}
	return map[string]any{
		"sandboxID":          shown,
		"templateID":         ws.Template,
		"clientID":           "torpor",
		"envdVersion":        agentVersion,
		"envdAccessToken":    text + c.suffix(),
		"trafficAccessToken": trafficToken(ws, text),
		"domain":             domainOf(r, ws, known, text),
	}
}

// resume ends any pause, and sees that at least life is left before the timeout.
func resume(ws *registry.Workspace, now registry.Moment, life time.Duration) {
	if ws.IsPaused() {
		ws.Paused = false
		ws.DropsMemory = false
		ws.Pauses++
		ws.SetTimeout(now, life)
	} else {
		ws.ExtendTimeout(now, life)
	}
}

// checkResume refuses to end the pause of a full tenant's sandbox. No node would wake it, and yet its timeout would run.
func (s *Server) checkResume(ws registry.Workspace) error {
	if !ws.IsPaused() {
		return nil
	}
	return s.Registry.Tenants().Known().Of(ws.ID).CheckStored()
}

// connect ends a pause, and gives the client an access token. It does not wake the actor: the next call will.
func (s *Server) connect(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct {
		Timeout json.RawMessage
		Memory  *bool
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	life, err := timeoutOf(body.Timeout)
	if err != nil {
		return err
	}
	ws, err := s.ownedWorkspace(r, g)
	if err != nil {
		return err
	}
	if err := s.checkResume(ws); err != nil {
		return err
	}
	if ws.IsPaused() && isFalse(body.Memory) || needsReboot(ws) {
		if err := s.reboot(r.Context(), ws); err != nil {
			return err
		}
	}
	looking, cancel := withStepTimeout(r.Context())
	defer cancel()
	rec, _ := s.Router.Lookup(looking, ws.ID) // If this fails, the key's next client is only told of a rollback again.
	key := registry.Token{Grant: g}
	if ws.ToldToAll() < rec.Rollbacks {
		key.Created, _ = s.Registry.Tokens().Created(looking, g.ID()) // The same is true of this.
	}
	status := http.StatusOK
	ours := s.Tokens.Mint(accessGrant(g, ws.ID))
	var connected client
	ws, err = s.changeToRunning(r.Context(), ws, func(ws *registry.Workspace, now registry.Moment) error {
		if ws.IsPaused() {
			status = http.StatusCreated
		}
		resume(ws, now, life)
		connected = s.connectCaller(looking, ws, key, rec.Rollbacks)
		others := slices.DeleteFunc(ws.Grants, func(old token.Grant) bool { return s.Tokens.Mint(old) == ours })
		newest := others[max(0, len(others)-maxGrants+1):]
		ws.Grants = append(newest, accessGrant(g, ws.ID))
		return nil
	})
	if err != nil {
		return err
	}
	return httpx.Reply(w, status, s.access(r, g, ws, connected))
}

func (s *Server) setTimeout(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct{ Timeout json.RawMessage }
	if err := decode(r, &body); err != nil {
		return err
	}
	if body.Timeout == nil {
		return actor.Errorf(actor.BadRequest, "give the timeout, in seconds")
	}
	life, err := timeoutOf(body.Timeout)
	if err != nil {
		return err
	}
	ws, err := s.ownedWorkspace(r, g)
	if err != nil {
		return err
	}
	_, err = s.changeTimeout(r.Context(), ws, func(ws *registry.Workspace, now registry.Moment) error {
		if ws.IsPaused() {
			return actor.Errorf(actor.Conflict, "the sandbox is paused, so it has no timeout: connect to it first")
		}
		ws.SetTimeout(now, life)
		return nil
	})
	return httpx.NoContent(w, err)
}

func (s *Server) pause(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct{ Memory *bool }
	if err := decode(r, &body); err != nil {
		return err
	}
	ws, err := s.ownedWorkspace(r, g)
	if err != nil {
		return err
	}
	ctx := r.Context()
	already := false
	if needsReboot(ws) {
		// This must come before the change below, after which nothing would show that a reboot was due.
		if err := s.reboot(ctx, ws); err != nil {
			return err
		}
	}
	keepsMemory := !isFalse(body.Memory)
	ws, err = s.changeTimeout(ctx, ws, func(ws *registry.Workspace, now registry.Moment) error {
		already = ws.IsPaused()
		if !already {
			ws.RetainedFrom = now
			ws.DropsMemory = !keepsMemory
		}
		if !already || !keepsMemory { // A pause that keeps no memory reports no crash, so it does not fail with the one that it has joined.
			ws.LastPause = rand.Uint64()
		}
		ws.Paused = true
		return nil
	})
	if err != nil {
		return err
	}
	s.streams.end(ctx, ws.UID, pausedError(ws))
	defer s.wakeIfResumed(ctx, ws)
	// It is saved even if it was paused already, since that pause may not have got as far as a checkpoint.
	// A reboot does not stand in for the save: it may be a repeat, and Torpor's own API can run the actor during a pause.
	// A call that will get 409 only finishes the first pause, and so must not give up memory which that one kept.
	if !keepsMemory && ws.DropsMemory {
		err = s.reboot(ctx, ws)
	}
	if err == nil {
		err = s.save(ctx, ws, keepsMemory)
	}
	if code := actor.CodeOf(err); keepsMemory && !already && (code == actor.StateLost || code == actor.RolledBack) {
		if undoErr := s.undoPause(ctx, ws); undoErr != nil {
			return actor.Errorf(actor.Unconfirmed, "the sandbox crashed, and may be paused but not saved (%v): pause it again", undoErr)
		}
	}
	switch {
	case wasRefused(err):
		return actor.Errorf(actor.Unconfirmed, "the sandbox is paused, but may not be saved yet (%v): pause it again to be sure", err)
	case err == nil && already:
		return actor.Errorf(actor.Conflict, "the sandbox was paused already")
	}
	return httpx.NoContent(w, s.translateError(ctx, ws, anyClient, err))
}

// undoPause takes back the mark of a pause that has met a crash, since a call that reports a crash does not run.
// It fails if another pause may have succeeded since: one that relies on the mark, or one after a client was told of the crash.
func (s *Server) undoPause(ctx context.Context, marked registry.Workspace) error {
	_, err := s.change(ctx, marked, func(ws *registry.Workspace) error {
		if ws.Paused && (ws.LastPause != marked.LastPause || ws.Told != marked.Told) {
			return actor.Errorf(actor.Conflict, "another call has changed it meanwhile")
		}
		ws.Paused = false
		ws.RetainedFrom = registry.Moment{}
		return nil
	})
	return err
}

// wakeIfResumed follows the save of a pause. If a connect has overtaken that, the save has put a running sandbox to sleep.
func (s *Server) wakeIfResumed(ctx context.Context, ws registry.Workspace) {
	ctx, cancel := withStepTimeout(context.WithoutCancel(ctx))
	defer cancel()
	_ = s.Registry.Workspaces().WakeIfRunning(ctx, ws) // If this fails, the sandbox is woken as one that has given way.
}

// save puts an E2B sandbox's actor to sleep, with its memory. The first try has a short wait, so that calls which are
// still open are soon broken off. If that is too short to complete the pause, the second has the client's whole wait.
// If reportsCrash is set, a crash that no client has been told of is an error.
func (s *Server) save(ctx context.Context, ws registry.Workspace, reportsCrash bool) (err error) {
	for _, timeout := range []time.Duration{pauseWait, waitFrom(ctx)} {
		req := requestFor(ctx, ws, peer.Request{})
		req.Kind = peer.Pause
		req.StopsWakes = true
		req.Expects = reportsCrash
		req.Wait = timeout
		err = s.Router.Do(ctx, req, func(peer.Event) error { return nil })
		s.Count(err, false)
		if code := actor.CodeOf(err); code != actor.NotDelivered && code != actor.Unconfirmed {
			break
		}
	}
	return err
}

// requestFor returns a request that goes only to the actor that ws knows, and only if the client has been told of every
// crash.
func requestFor(ctx context.Context, ws registry.Workspace, req peer.Request) *router.Request {
	req.Expects = true
	req.Rollbacks = ws.Told
	return &router.Request{ID: ws.ID, UID: ws.UID, Request: req, Arrived: time.Now(), Wait: waitFrom(ctx)}
}

func (s *Server) kill(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	ws, err := s.ownedWorkspace(r, g)
	if actor.CodeOf(err) == actor.NotFound { // This may be the answer to a repeat, so it confirms a deletion too.
		return callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error { return s.Registry.AwaitOutcome(ctx, err) })
	}
	if err != nil {
		return err
	}
	return httpx.NoContent(w, s.delete(r.Context(), ws.ID))
}

func (s *Server) delete(ctx context.Context, id actor.ID) error {
	return callRegistry(ctx, actor.Unconfirmed, func(ctx context.Context) error { return s.Router.Delete(ctx, id) })
}

func (s *Server) info(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	id := actorOf(r.PathValue("id"))
	if !g.Sees(id) {
		return forbidden(g, id)
	}
	ws, rec, err := s.load(r.Context(), id)
	if err != nil {
		return err
	}
	info, err := s.describe(r, g, ws, rec.Limits)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, info)
}

// describe returns an E2B sandbox's status. own holds the limits that its actor has in place of the template's.
func (s *Server) describe(r *http.Request, g token.Grant, ws registry.Workspace, own actor.Limits) (map[string]any, error) {
	t, err := s.templateOf(r.Context(), actor.Record{ID: ws.ID, UID: ws.UID, Template: ws.Template, TemplateUID: ws.TemplateUID})
	t.Spec = actor.Record{Limits: own}.Spec(t)
	lifecycle := map[string]any{"onTimeout": "kill", "autoResume": ws.AutoResume}
	if ws.AutoPause {
		lifecycle["onTimeout"] = "pause"
	}
	network, hasInternet := describeEgress(t.AllowEgress)
	if rules := describeRules(t.EgressHeaders); len(rules) > 0 {
		network["rules"] = rules
	}
	if ws.HostMask != "" {
		network["maskRequestHost"] = ws.HostMask
	}
	if ws.Public != nil {
		network["allowPublicTraffic"] = *ws.Public
	}
	if ws.Metadata == nil {
		ws.Metadata = map[string]string{} // E2B's types allow no null.
	}
	retention, expires := describeRetention(ws)
	return map[string]any{
		"sandboxID":           s.shownID(r, g, ws),
		"templateID":          ws.Template,
		"alias":               cmp.Or(t.E2BName, ws.Template),
		"clientID":            "torpor",
		"startedAt":           ws.Started,
		"endAt":               ws.Ends,
		"state":               stateOf(ws),
		"metadata":            ws.Metadata,
		"lifecycle":           lifecycle,
		"cpuCount":            int(math.Ceil(t.CPUs)),
		"memoryMB":            t.Memory >> 20,
		"diskSizeMB":          t.Disk >> 20,
		"envdVersion":         agentVersion,
		"network":             network,
		"allowInternetAccess": hasInternet,

		"pausedRetentionSeconds": retention,
		"expiresAt":              expires,
	}, err
}

func pageSizeOf(q url.Values) (int, error) {
	n, err := strconv.Atoi(cmp.Or(q.Get("limit"), strconv.Itoa(defaultPage)))
	if err != nil || n < 1 {
		return 0, actor.Errorf(actor.BadRequest, "limit must be a number from 1 to %d", maxPage)
	}
	return min(n, maxPage), nil
}

// queryOf turns the parameters of a list into a query that finds only what g may see. template may be empty.
func queryOf(params url.Values, g token.Grant, template string) (q registry.WorkspaceQuery, err error) {
	q = registry.WorkspaceQuery{
		Prefix:      g.Name,
		Metadata:    map[string]string{},
		OldestFirst: params.Get("order") == "asc",
		After:       params.Get("nextToken"),
	}
	if text := params.Get("startedAfter"); text != "" {
		if q.Since, err = time.Parse(time.RFC3339, text); err != nil {
			return q, actor.Errorf(actor.BadRequest, "startedAfter must be a time such as 2030-01-02T15:04:05Z")
		}
	}
	pairs, err := url.ParseQuery(params.Get("metadata"))
	for name := range pairs {
		// The SDK escapes each key and value a second time.
		key, badKey := url.PathUnescape(name)
		value, badValue := url.PathUnescape(pairs.Get(name))
		q.Metadata[key] = value
		err = cmp.Or(err, badKey, badValue)
	}
	if err != nil {
		return q, actor.Errorf(actor.BadRequest, "metadata must be escaped pairs, such as user=ann&app=shop")
	}
	states := strings.Join(params["state"], ",")
	q.Keep = func(ws registry.Workspace) bool {
		stateMatches := states == "" || strings.Contains(states, stateOf(ws))
		templateMatches := template == "" || template == ws.Template
		return g.Sees(ws.ID) && stateMatches && templateMatches
	}
	if g.Scope == token.ScopeActor {
		q.Only = actor.ID(g.Name)
	}
	return q, nil
}

func (s *Server) list(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	template, err := s.findTagged(r.Context(), g, r.URL.Query().Get("template"))
	if err != nil {
		return err
	}
	q, err := queryOf(r.URL.Query(), g, template)
	if err != nil {
		return err
	}
	limit, err := pageSizeOf(r.URL.Query())
	if err != nil {
		return err
	}
	if err := s.ChargeList(r); err != nil {
		return err
	}
	var found []registry.Workspace
	var next string
	if err := callRegistry(r.Context(), actor.NotDelivered, func(ctx context.Context) (err error) {
		found, next, err = s.Registry.Workspaces().List(ctx, q, limit)
		return err
	}); err != nil {
		return err
	}
	page := []any{}
	for _, ws := range found {
		// A list shows the template's limits, since to read each sandbox's record would double its cost.
		if info, err := s.describe(r, g, ws, actor.Limits{}); err == nil {
			page = append(page, info)
		} else if actor.CodeOf(err) != actor.NotFound {
			return err
		}
	}
	return replyPage(w, page, next)
}

func replyPage(w http.ResponseWriter, page []any, next string) error {
	if next != "" {
		w.Header().Set("X-Next-Token", next)
	}
	return httpx.Reply(w, http.StatusOK, page)
}
