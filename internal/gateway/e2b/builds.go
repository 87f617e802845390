package e2b

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	ownapi "github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/builder/e2bplan"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// The SDK asks for a build, uploads the files of each COPY, starts the build, and then asks how it goes. Each of those calls may reach
// another router. So the uploads are in the build cache, and all else is in the build's log (build_log.go). The router that gets
// the start runs the build, as a client of its own API with the caller's key.

// Builds is what a server needs to build templates.
type Builds struct {
	// Builder returns one that calls this node's own API with a token.
	Builder func(token string) *builder.Builder
	// Lifetime ends the builds, and Self is the node that runs them.
	Lifetime context.Context
	Self     actor.Holder
}

const (
	// buildsAtOnce is how many builds of one owner's a node runs. Others wait. It is a judgement.
	buildsAtOnce = 4
	// uploadLinkLife is how long the SDK may take to begin an upload.
	uploadLinkLife = time.Hour
	// uploadMemory is about what an upload holds in its buffers, with the guest agent's program.
	uploadMemory = 32 << 20
	uploadsPath  = "/templates/uploads/"
)

// handleBuilds adds a call that only an admin or a tenant may make, as for every other way to make a template.
func (s *Server) handleBuilds(pattern string, h func(http.ResponseWriter, *http.Request) error) {
	s.handle(pattern, s.forBuilds(h))
}

func (s *Server) forBuilds(h func(http.ResponseWriter, *http.Request) error) func(http.ResponseWriter, *http.Request, token.Grant) error {
	return func(w http.ResponseWriter, r *http.Request, g token.Grant) error {
		if !g.Manages() {
			return actor.Errorf(actor.Forbidden, "this token is %v: only an admin or a tenant may build or change templates", g)
		}
		if s.Builds == nil {
			return actor.Errorf(unsupported, "this node cannot build templates")
		}
		return fromOwnAPI(h(w, r.WithContext(context.WithValue(r.Context(), builderKey{}, g))))
	}
}

type builderKey struct{}

// grantOfBuilder returns the grant of a call that forBuilds has let in.
func grantOfBuilder(ctx context.Context) token.Grant { return ctx.Value(builderKey{}).(token.Grant) }

// mayBuild refuses the name of a template that is not the caller's to make or change.
func mayBuild(ctx context.Context, name string) error {
	if g := grantOfBuilder(ctx); !g.Allows(actor.ID(name)) {
		return actor.Errorf(actor.Forbidden, "this token is %v: so must the name of its template", g)
	}
	return nil
}

// dialerForPull returns how the caller's images are pulled. The node does that, so a tenant's may come only from where its guests may go.
func (s *Server) dialerForPull(ctx context.Context) (dial rootfs.Dialer, err error) {
	g := grantOfBuilder(ctx)
	if g.Admin() {
		return nil, nil
	}
	err = callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		a, err := s.Registry.Tenants().Get(ctx, g.Tenant)
		dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			return s.DialFor(ctx, a.Tenant, address)
		}
		return err
	})
	return dial, err
}

// fromOwnAPI gives a refusal by Torpor's own API the code that it had there.
func fromOwnAPI(err error) error {
	if refusal, ok := errors.AsType[*ownapi.Error](err); ok {
		return actor.Errorf(actor.Code(refusal.Code), "%s", refusal.Detail)
	}
	return err
}

func (s *Server) builderFor(r *http.Request) *builder.Builder {
	return s.Builds.Builder(strings.TrimPrefix(apiKeyOf(r), keyPrefix))
}

// buildRequest is the body of the call that asks for a build.
type buildRequest struct {
	Name                  string
	Tags                  []string
	CPUCount, MaxCPUCount uint16
	MemoryMB, MaxMemoryMB uint32
	MinFreeDiskMB         uint32
}

func (s *Server) requestBuild(w http.ResponseWriter, r *http.Request) error {
	var req buildRequest
	if err := decode(r, &req); err != nil {
		return err
	}
	if name, tag, hasTag := strings.Cut(req.Name, ":"); hasTag {
		req.Name, req.Tags = name, append([]string{tag}, req.Tags...)
	}
	if len(req.Tags) == 0 {
		req.Tags = []string{defaultTag}
	}
	if err := cmp.Or(checkTags(req.Name, req.Tags), mayBuild(r.Context(), req.Name)); err != nil {
		return err
	}
	var id string
	if err := callRegistry(r.Context(), actor.NotDelivered, func(ctx context.Context) (err error) {
		first := s.seal(buildEvent{Request: &req, TenantID: grantOfBuilder(ctx).TenantID}, forLog)
		id, err = s.Registry.TemplateBuilds().BeginLog(ctx, first, time.Now())
		return err
	}); err != nil {
		return err
	}
	names := []string{req.Name}
	return httpx.Reply(w, http.StatusAccepted,
		map[string]any{"templateID": req.Name, "buildID": id, "names": names, "aliases": names, "tags": req.Tags, "public": false})
}

// These keep what was encrypted for one purpose from passing for another.
const (
	forLog    = "build log"
	forUpload = "upload link"
)

func (s *Server) seal(value any, purpose string) []byte {
	return s.envCipher().Seal(nil, nil, encode(value), []byte(purpose))
}

func (s *Server) unseal(sealed []byte, purpose string, into any) error {
	text, err := s.envCipher().Open(nil, nil, sealed, []byte(purpose))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// uploadLink is what the URL of an upload holds, encrypted. The SDK sends no key with an upload.
type uploadLink struct {
	APIKey, Hash string
	Expires      time.Time
}

func (s *Server) linkForUpload(w http.ResponseWriter, r *http.Request) error {
	hash := r.PathValue("hash")
	b := s.builderFor(r)
	present, err := b.HasUpload(r.Context(), hash)
	if err != nil {
		return err
	}
	scheme, _, _ := strings.Cut(b.API.URL, ":")
	if r.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	link := base64.RawURLEncoding.EncodeToString(s.seal(uploadLink{apiKeyOf(r), hash, time.Now().Add(uploadLinkLife)}, forUpload))
	return httpx.Reply(w, http.StatusCreated, map[string]any{"present": present, "url": scheme + "://" + r.Host + uploadsPath + link})
}

// receiveUpload serves an upload as a call that has the key which asked for its link.
func (s *Server) receiveUpload(w http.ResponseWriter, r *http.Request) {
	var link uploadLink
	sealed, err := base64.RawURLEncoding.DecodeString(r.PathValue("link"))
	if err != nil || s.unseal(sealed, forUpload, &link) != nil || time.Now().After(link.Expires) {
		s.report(w, r, actor.Errorf(actor.Unauthenticated, "the upload's link is wrong or has expired: build again"))
		return
	}
	r.Header.Set(headerAPIKey, link.APIKey)
	s.keyed(s.forBuilds(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.Streamed(r, uploadMemory); err != nil {
			return err
		}
		listener.ConnOf(r).AllowSlowBody()
		return httpx.NoContent(w, s.builderFor(r).Upload(r.Context(), link.Hash, r.Body))
	}))(w, r)
}

func (s *Server) startBuild(w http.ResponseWriter, r *http.Request) error {
	var t e2bplan.Template
	if err := decode(r, &t); err != nil {
		return err
	}
	t.FromTemplate = taggedName(t.FromTemplate)
	if err := t.Check(); errors.Is(err, e2bplan.ErrUnsupported) {
		return actor.Errorf(unsupported, "%v", err)
	} else if err != nil {
		return actor.Errorf(actor.BadRequest, "%v", err)
	}
	id := r.PathValue("build")
	events, err := s.readBuildLog(r.Context(), id)
	if err != nil {
		return err
	}
	if t.Dial, err = s.dialerForPull(r.Context()); err != nil {
		return err
	}
	if err := callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error {
		return s.Registry.TemplateBuilds().AddToLog(ctx, id, 1, s.seal(buildEvent{StartedOn: &s.Builds.Self}, forLog))
	}); err != nil {
		return err
	}
	go s.runBuild(id, events[0].TenantID, *events[0].Request, t, s.builderFor(r))
	return httpx.Reply(w, http.StatusAccepted, struct{}{})
}

func (s *Server) runBuild(id, tenantID string, req buildRequest, t e2bplan.Template, b *builder.Builder) {
	defer b.API.HTTP.CloseIdleConnections()
	ctx := s.Builds.Lifetime
	log := s.newBuildLog(ctx, id)
	kept, _ := s.building.LoadOrStore(tenantID, make(chan struct{}, buildsAtOnce))
	turns := kept.(chan struct{})
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return
	}
	b.Log = log
	plan, err := t.Plan(ctx, b.API)
	if err != nil {
		log.end("base", err)
		return
	}
	first := ownapi.TemplateRequest{Spec: req.limit(plan)}
	first.Provenance = actor.Provenance{Source: "E2B's SDK, " + plan.Stage.Label, Tag: req.Tags[0], E2BBuild: id}
	built, err := b.Build(ctx, nameOfTag(req.Name, req.Tags[0]), plan.Stage, first)
	if err == nil {
		err = addTags(ctx, b.API, built, req.Name, req.Tags[1:])
	}
	log.end(plan.PositionOf(err), err)
}

// limit returns the plan's spec with the limits that were asked for. They are ceilings, so the larger of two is taken.
func (req buildRequest) limit(plan *e2bplan.Plan) ownapi.Spec {
	spec := plan.Spec
	from := base.Spec()
	if t := plan.Stage.Parent.Template; t != nil {
		from = t.Spec
	}
	spec.CPUs = float64(max(req.CPUCount, req.MaxCPUCount))
	spec.Memory = cmp.Or(int64(max(req.MemoryMB, req.MaxMemoryMB))<<20, from.Memory)
	spec.Disk = from.Disk + int64(req.MinFreeDiskMB)<<20
	return spec
}
