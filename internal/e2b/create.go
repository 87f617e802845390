package e2b

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/token"
)

const (
	defaultLife = 5 * time.Minute
	maxMetadata = 16 << 10 // bytes
	// An id ends in so many random letters and digits, and so is never used twice.
	idLength = 20
	// internet is how a template allows all of it.
	internet = "*"
)

type createJSON struct {
	TemplateID string
	Timeout    *int32
	Metadata   map[string]string
	EnvVars    map[string]string
	AutoPause  bool
	AutoResume struct{ Enabled bool }
	Secure     bool // every sandbox is

	AutoPauseMemory *bool
	Internet        *bool `json:"allow_internet_access"`
	Network         struct {
		AllowPublicTraffic *bool
		AllowOut           []string
		DenyOut            []string
	}
	VolumeMounts []json.RawMessage
}

// check refuses whatever would not be as it was asked for. A guest's network is its template's.
func (c createJSON) check(t actor.Template) error {
	const everything = "0.0.0.0/0"
	size := 0
	for key, value := range c.Metadata {
		size += len(key) + len(value)
	}
	closed := c.Internet != nil && !*c.Internet || len(c.Network.DenyOut) > 0
	sameHosts := slices.Equal(slices.Sorted(slices.Values(c.Network.AllowOut)), slices.Sorted(slices.Values(t.AllowEgress)))
	switch {
	case len(c.Metadata) > registry.MaxMetadata || size > maxMetadata:
		return actor.Errorf(actor.BadRequest,
			"metadata may have %d pairs and %d KiB: put the rest in a file", registry.MaxMetadata, maxMetadata>>10)
	case isFalse(c.AutoPauseMemory) && c.AutoResume.Enabled:
		return actor.Errorf(actor.BadRequest, "a sandbox that keeps no memory cannot resume by itself: leave autoResume out")
	case len(c.VolumeMounts) > 0:
		return actor.Errorf(unsupported, "Torpor does not support volumes: a sandbox's own files last as long as it does")
	case slices.ContainsFunc(c.Network.DenyOut, func(to string) bool { return to != everything }) && len(t.AllowEgress) > 0,
		(closed || len(c.Network.AllowOut) > 0) && !sameHosts,
		c.Internet != nil && *c.Internet && !closed && !slices.Contains(t.AllowEgress, internet):
		return actor.Errorf(unsupported,
			"a sandbox reaches just what its template allows, and %q allows %q: leave the network's options "+
				"out, or make a template with another --allow-egress",
			t.Name, t.AllowEgress)
	}
	return nil
}

func lifeOf(seconds *int32) (time.Duration, error) {
	if seconds == nil {
		return defaultLife, nil
	} else if *seconds < 0 {
		return 0, actor.Errorf(actor.BadRequest, "a timeout cannot be negative")
	}
	return time.Duration(*seconds) * time.Second, nil
}

// newName returns an id, or a snapshot's name, that g allows.
func newName(g token.Grant) (string, error) {
	name := strings.ToLower(rand.Text()[:idLength])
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
	life, err := lifeOf(body.Timeout)
	if err != nil {
		return err
	}
	id, err := newName(g)
	if err != nil {
		return err
	}
	ctx := r.Context()
	ws := registry.Workspace{
		Template:   templateName(body.TemplateID),
		Metadata:   body.Metadata,
		Life:       life,
		AutoPause:  body.AutoPause,
		FilesOnly:  isFalse(body.AutoPauseMemory),
		AutoResume: body.AutoResume.Enabled,
		Public:     body.Network.AllowPublicTraffic,
	}
	env := encode(map[string]any{"envVars": body.EnvVars})
	if len(body.EnvVars) > 0 && len(env) <= maxSealed {
		ws.Env = s.sealer().Seal(nil, nil, env, nil)
	}
	register := func(ctx context.Context) error {
		now, err := s.now(ctx)
		if err != nil {
			return err
		}
		ws = born(ws, actor.ID(id), g, now)
		return s.Registry.Workspaces().Create(ctx, &ws, func(t actor.Template) error {
			if t.Snapshot && !g.Allows(actor.ID(t.Name)) {
				return foreignSnapshot(g, t.Name)
			}
			return body.check(t)
		})
	}
	for err = briefly(ctx, actor.Unconfirmed, register); s.Base.IsMissing(ws.Template, err); err = briefly(ctx, actor.Unconfirmed, register) {
		if err := s.Base.Make(ctx); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	if len(body.EnvVars) > 0 {
		if err := s.explain(ctx, ws, s.setEnv(ctx, ws, env)); err != nil {
			s.discard(ctx, ws.ID)
			return err
		}
	}
	return reply(w, http.StatusCreated, s.access(r, g, ws))
}

// born returns a workspace like ws, whose life begins now.
func born(ws registry.Workspace, id actor.ID, g token.Grant, now registry.Moment) registry.Workspace {
	ws.ID = id
	ws.Started = now.Wall
	ws.SetTimeout(now, ws.Life)
	ws.Paused, ws.Told, ws.Grants = false, 0, []token.Grant{inside(g, id)}
	return ws
}

// discard deletes what a failed call may have made. Nobody has been told its id.
func (s *Server) discard(ctx context.Context, id actor.ID) {
	if err := s.delete(context.WithoutCancel(ctx), id); err != nil && actor.CodeOf(err) != actor.NotFound {
		s.Log.Warn("cannot delete a sandbox that was half made", "actor", id, "error", err)
	}
}
