package e2b

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

const (
	defaultTimeout = 5 * time.Minute
	// maxMetadata bounds the bytes of an E2B sandbox's metadata.
	maxMetadata = 16 << 10
	// idLength is how many random letters and digits end an id, so that none is ever used twice.
	idLength = 20
)

// createJSON is the body of a call that creates an E2B sandbox.
type createJSON struct {
	TemplateID string
	Timeout    json.RawMessage
	Metadata   map[string]string
	EnvVars    map[string]string
	// AutoPause keeps a sandbox at its timeout, and AutoResume lets a request wake a paused one. They are off unless the client asks,
	// as they are at E2B. A client turns them on for work that must outlast the timeout. They have no gain to measure. See
	// journal/e2b.md.
	AutoPause  bool
	AutoResume struct{ Enabled bool }
	Secure     bool // It is ignored, since every E2B sandbox needs a token.

	PausedRetentionSeconds json.RawMessage

	AutoPauseMemory *bool
	Internet        *bool `json:"allow_internet_access"`
	Network         struct {
		AllowPublicTraffic *bool
		MaskRequestHost    string
		egressJSON
	}
	VolumeMounts []json.RawMessage
}

// check refuses any option that Torpor cannot honour.
func (c createJSON) check() error {
	size := 0
	for key, value := range c.Metadata {
		size += len(key) + len(value)
	}
	switch {
	case len(c.Metadata) > registry.MaxMetadata || size > maxMetadata:
		return actor.Errorf(actor.BadRequest,
			"metadata may have %d pairs and %d KiB: put the rest in a file", registry.MaxMetadata, maxMetadata>>10)
	case isFalse(c.AutoPauseMemory) && c.AutoResume.Enabled:
		return actor.Errorf(actor.BadRequest, "a sandbox that keeps no memory cannot resume by itself: leave autoResume out")
	case len(c.VolumeMounts) > 0:
		return actor.Errorf(unsupported, "Torpor does not support volumes: a sandbox's own files last as long as it does")
	}
	return checkHostMask(c.Network.MaskRequestHost)
}

// limitsFor returns a new E2B sandbox's own limits, which lay its filter and its rules over its template's lists.
// A snapshot's filter holds unless another is asked for.
func (s *Server) limitsFor(c createJSON, t actor.Template, rules []actor.EgressHeader) (own actor.Limits, err error) {
	change := actor.LimitChange{Template: t.Limits(), SetsFilter: true}
	if c.Network.Rules != nil {
		if change.To, err = replaceRules(t.EgressHeaders, rules); err != nil {
			return own, err
		}
	}
	if c.Internet != nil || c.Network.AllowOut != nil || c.Network.DenyOut != nil {
		if change.To.AllowEgress, err = s.withFilter(t.AllowEgress, c.Network.egressJSON, c.Internet); err != nil {
			return own, err
		}
		change.To.SetsEgress = !slices.Equal(change.To.AllowEgress, t.AllowEgress)
	}
	return change.Apply(own)
}

// timeoutOf reads an E2B sandbox's timeout, which a client may leave out.
func timeoutOf(given json.RawMessage) (time.Duration, error) {
	if given == nil {
		return defaultTimeout, nil
	}
	// The SDK sends null for Infinity, so that must not pass for the default.
	var seconds *int32
	if json.Unmarshal(given, &seconds) != nil || seconds == nil || *seconds < 0 {
		return 0, actor.Errorf(actor.BadRequest, "a timeout must be a whole number of seconds from 0 to %d, not %.40s", math.MaxInt32, given)
	}
	return time.Duration(*seconds) * time.Second, nil
}

// newName returns the nth id, or the snapshot's name, that a call makes. g allows it.
func newName(ctx context.Context, g token.Grant, n int) (string, error) {
	name := randomPart(ctx, n)
	if g.Name != "" {
		name = strings.TrimSuffix(g.Name, "-") + "-" + name
	}
	if !g.Allows(actor.ID(name)) {
		return "", actor.Errorf(actor.Forbidden, "this token is %v: to make sandboxes or snapshots, use one for a prefix, or an admin's", g)
	}
	if actor.CheckName("", name) != nil {
		return "", actor.Errorf(actor.Forbidden, "this token's prefix leaves no room for an id: use one of at most %d characters", 62-idLength)
	}
	return name, nil
}

func (s *Server) create(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body createJSON
	if err := decode(r, &body); err != nil {
		return err
	}
	// The clients that use the older path send true unless their user has chosen, so there it asks for nothing.
	if !strings.HasPrefix(r.URL.Path, "/v2/") && !isFalse(body.Internet) {
		body.Internet = nil
	}
	life, err := timeoutOf(body.Timeout)
	if err != nil {
		return err
	}
	retention, err := retentionOf(body.PausedRetentionSeconds)
	if err != nil {
		return err
	}
	ctx := r.Context()
	id, err := newName(ctx, g, 0)
	if err != nil {
		return err
	}
	if isRepeat(ctx) {
		answer, err := s.accessAgain(r, g, actor.ID(id))
		if err != nil {
			return err
		}
		return httpx.Reply(w, http.StatusCreated, answer)
	}
	template, err := s.findTagged(ctx, g, body.TemplateID)
	if err != nil {
		return err
	}
	rules, err := s.encryptRules(g, body.Network.egressJSON)
	if err != nil {
		return err
	}
	ws := registry.Workspace{
		Template:   template,
		Retention:  retention,
		Metadata:   body.Metadata,
		Life:       life,
		Background: s.Background,
		AutoPause:  body.AutoPause,
		FilesOnly:  isFalse(body.AutoPauseMemory),
		AutoResume: body.AutoResume.Enabled,
		HostMask:   body.Network.MaskRequestHost,
		Public:     body.Network.AllowPublicTraffic,
	}
	env := encode(map[string]any{"envVars": body.EnvVars})
	if len(body.EnvVars) > 0 && len(env) <= maxStoredEnv {
		ws.Env = s.envCipher().Seal(nil, nil, env, nil)
	}
	register := func(ctx context.Context) error {
		now, err := s.now(ctx)
		if err != nil {
			return err
		}
		ws = startWorkspace(ws, actor.ID(id), g, now)
		return s.Registry.Workspaces().Create(ctx, &ws, func(t actor.Template) (own actor.Limits, _ error) {
			if err := vault.CheckTemplate(g, t); err != nil {
				return own, err
			}
			if err := body.check(); err != nil {
				return own, err
			}
			return s.limitsFor(body, t, rules)
		})
	}
	err = callRegistry(ctx, actor.Unconfirmed, register)
	for s.Base.IsMissing(ws.Template, err) {
		if err := s.Base.Make(ctx, ws.Template); err != nil {
			return err
		}
		err = callRegistry(ctx, actor.Unconfirmed, register)
	}
	for needed := new(registry.CopyNeeded); errors.As(err, &needed); {
		if err = s.Copy(ctx, *needed); err == nil {
			err = callRegistry(ctx, actor.Unconfirmed, register)
		}
	}
	if actor.CodeOf(err) == actor.NotFound && template != body.TemplateID {
		err = actor.Errorf(actor.NotFound, "there is no template %.200q", body.TemplateID)
	}
	if err != nil {
		return err
	}
	if len(body.EnvVars) > 0 {
		if err := s.translateError(ctx, ws, creator, s.setEnv(ctx, ws, env)); err != nil {
			s.discard(ctx, ws.ID)
			return err
		}
	}
	return httpx.Reply(w, http.StatusCreated, s.access(r, g, ws, creator))
}

// startWorkspace returns a copy of ws for the actor id, whose timeout starts now.
func startWorkspace(ws registry.Workspace, id actor.ID, g token.Grant, now registry.Moment) registry.Workspace {
	ws.ID = id
	ws.Started = now.Wall
	ws.SetTimeout(now, ws.Life)
	ws.Paused = false
	ws.DropsMemory = false
	ws.Told = 0
	ws.Callers, ws.Links = nil, nil
	ws.Clients = []registry.ClientRun{{}}
	ws.Connects, ws.Skipped = 0, nil
	ws.Rebooted = 0
	ws.Grants = []token.Grant{accessGrant(g, id)}
	return ws
}

// discard deletes what a failed call may have made. Nobody has been told its id.
func (s *Server) discard(ctx context.Context, id actor.ID) {
	if err := s.delete(context.WithoutCancel(ctx), id); err != nil && actor.CodeOf(err) != actor.NotFound {
		s.Log.Warn("cannot delete a sandbox that was half made", "actor", id, "error", err)
	}
}
