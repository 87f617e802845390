package e2b

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	ownapi "github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/builder/confine"
	"github.com/torpor-dev/torpor/internal/builder/e2bplan"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// The SDK asks for a build, uploads the files of each COPY, starts the build, and then asks how it goes. Each of those calls may reach
// another router. So the uploads are in the build cache, and all else is in the build's log (build_log.go). The router that gets
// the start runs the build in a process (build_process.go), which is a client of its API with the caller's key.

// Builds is what a server needs to build templates.
type Builds struct {
	// Builder returns one that calls this node's own API with a token.
	Builder func(token string) *builder.Builder
	// Lifetime ends the builds, and Self is the node that runs them.
	Lifetime context.Context
	Self     actor.Holder
	// AtNode is set in a router that is no node's. It passes the start of a build to a node, whose lease then shows that it goes on.
	AtNode func(http.ResponseWriter, *http.Request) error
}

const (
	// buildsAtOnce is how many builds of one owner's a node runs. Others wait. It is a judgement.
	buildsAtOnce = 4
	// mostBuilds bounds a tenant's builds on a node, with those that wait, since each holds its steps in memory. It is a judgement.
	mostBuilds = 100
	// uploadLinkLife is how long the SDK may take to begin an upload.
	uploadLinkLife = time.Hour
	// uploadMemory is about what an upload holds in its buffers, with the guest agent's program.
	uploadMemory = 32 << 20
	// An upload waits for that for at most uploadWait, and looks once in uploadPoll.
	uploadWait  = 5 * time.Minute
	uploadPoll  = 50 * time.Millisecond
	uploadsPath = "/templates/uploads/"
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

// fromOwnAPI gives a refusal by Torpor's own API the code that it had there.
func fromOwnAPI(err error) error {
	if refusal, ok := errors.AsType[*ownapi.Error](err); ok {
		return actor.Errorf(actor.Code(refusal.Code), "%s", refusal.Detail)
	}
	return err
}

func (s *Server) builderFor(r *http.Request) *builder.Builder {
	return s.Builds.Builder(s.tokenIn(apiKeyOf(r)))
}

// buildRequest is the body of the call that asks for a build.
type buildRequest struct {
	// The client gives Name or, in older SDKs, Alias. In the log, Name is Torpor's and Alias is Provenance.E2BName.
	Name, Alias           string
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
	req.Name = cmp.Or(req.Name, req.Alias)
	if name, tag, hasTag := strings.Cut(req.Name, ":"); hasTag {
		req.Name, req.Tags = name, append([]string{tag}, req.Tags...)
	}
	if len(req.Tags) == 0 {
		req.Tags = []string{defaultTag}
	}
	own, err := nameToMake(grantOfBuilder(r.Context()), req.Name)
	req.Name, req.Alias = own, givenName(own, req.Name)
	if err := cmp.Or(err, checkTags(req.Name, req.Tags), mayBuild(r.Context(), req.Name)); err != nil {
		return err
	}
	if err := s.checkOwnerOfTags(r.Context(), req.Name, req.Tags); err != nil {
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
	names := []string{cmp.Or(req.Alias, req.Name)}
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
	if r.Header.Get(headerForwardedProto) == "https" {
		scheme = "https"
	}
	link := base64.RawURLEncoding.EncodeToString(s.seal(uploadLink{apiKeyOf(r), hash, time.Now().Add(uploadLinkLife)}, forUpload))
	return httpx.Reply(w, http.StatusCreated, map[string]any{"present": present, "url": scheme + "://" + r.Host + uploadsPath + link})
}

// receiveUpload serves an upload as a call that has the key which asked for its link.
func (s *Server) receiveUpload(w http.ResponseWriter, r *http.Request) {
	began := time.Now()
	var link uploadLink
	sealed, err := base64.RawURLEncoding.DecodeString(r.PathValue("link"))
	if err != nil || s.unseal(sealed, forUpload, &link) != nil || time.Now().After(link.Expires) {
		s.report(w, r, actor.Errorf(actor.Unauthenticated, "the upload's link is wrong or has expired: build again"))
		return
	}
	r.Header.Set(headerAPIKey, link.APIKey)
	s.keyed(s.forBuilds(func(w http.ResponseWriter, r *http.Request) error {
		listener.ConnOf(r).AllowSlowBody()
		// The SDK begins all of a build's uploads at once, and repeats none. So each waits for room.
		for err := s.Streamed(r, uploadMemory); err != nil; err = s.Streamed(r, uploadMemory) {
			listener.ConnOf(r).Pass()
			if time.Since(began) > uploadWait || wait.Sleep(r.Context(), uploadPoll) != nil {
				return err
			}
		}
		return httpx.NoContent(w, s.builderFor(r).Upload(r.Context(), link.Hash, r.Body))
	}))(w, r)
}

func (s *Server) startBuild(w http.ResponseWriter, r *http.Request) error {
	if s.Builds.AtNode != nil {
		return s.Builds.AtNode(w, r)
	}
	var t e2bplan.Template
	if err := decode(r, &t); err != nil {
		return err
	}
	if err := s.Charge(r.Context(), e2bplan.MostVariableBytes); err != nil {
		return err
	}
	var err error
	if t.FromTemplate, err = s.findTagged(r.Context(), grantOfBuilder(r.Context()), t.FromTemplate); err != nil {
		return err
	}
	if err := t.Check(); errors.Is(err, e2bplan.ErrUnsupported) {
		return actor.Errorf(unsupported, "%v", err)
	} else if err != nil {
		return actor.Errorf(actor.BadRequest, "%v", err)
	}
	id, g := r.PathValue("build"), grantOfBuilder(r.Context())
	events, err := s.readBuildLog(r.Context(), id)
	if err != nil {
		return err
	}
	b := s.builderFor(r)
	process, err := s.processFor(r.Context(), buildJob{b.API.URL, b.API.Token, b.Agent, id, g.Admin(), *events[0].Request, t, nil})
	if err != nil {
		return err
	}
	line := s.lineOf(events[0].TenantID)
	if line.builds.Add(1) > mostBuilds && !g.Admin() {
		line.builds.Add(-1)
		return actor.Errorf(actor.Overloaded, "tenant %q has %d builds on this node: try again once some have ended", g.Tenant, mostBuilds)
	}
	if err := callRegistry(r.Context(), actor.Unconfirmed, func(ctx context.Context) error {
		return s.Registry.TemplateBuilds().AddToLog(ctx, id, 1, s.seal(buildEvent{StartedOn: &s.Builds.Self}, forLog))
	}); err != nil {
		line.builds.Add(-1)
		return err
	}
	go func() {
		defer line.builds.Add(-1)
		log := s.newBuildLog(s.Builds.Lifetime, id)
		process.Log = log
		log.end(s.runBuild(g, line, process))
	}()
	return httpx.Reply(w, http.StatusAccepted, struct{}{})
}

// buildLine has one owner's builds on this node.
type buildLine struct {
	// builds counts those that run or wait, and turns has a value for each that runs.
	builds atomic.Int64
	turns  chan struct{}
}

func (s *Server) lineOf(tenantID string) *buildLine {
	line, _ := s.building.LoadOrStore(tenantID, &buildLine{turns: make(chan struct{}, buildsAtOnce)})
	return line.(*buildLine)
}

// runBuild runs a build in its turn. Like a stream, it ends with its grant.
func (s *Server) runBuild(g token.Grant, line *buildLine, process confine.Process) (outcome buildOutcome) {
	ctx, stop := s.Tokens.While(s.Builds.Lifetime, g)
	defer stop()
	select {
	case line.turns <- struct{}{}:
		defer func() { <-line.turns }()
	case <-ctx.Done():
		return outcomeAt("base", context.Cause(ctx))
	}
	text, err := process.Run(ctx)
	if err := cmp.Or(err, json.Unmarshal(text, &outcome)); err != nil {
		return outcomeAt("", err)
	}
	return outcome
}

// limit returns the plan's spec with the limits that were asked for. They are ceilings, so the larger of two is taken.
func (req buildRequest) limit(plan *e2bplan.Plan, ceiling *actor.Ceiling) ownapi.Spec {
	spec := plan.Spec
	from := base.Spec()
	if t := plan.Stage.Parent.Template; t != nil {
		from = t.Spec
	} else if ceiling != nil {
		from.Memory, from.Disk = min(from.Memory, ceiling.Memory), min(from.Disk, ceiling.Disk)
		if !slices.Contains(ceiling.AllowEgress, "*") {
			spec.AllowEgress = ceiling.AllowEgress
		}
	}
	spec.CPUs = float64(max(req.CPUCount, req.MaxCPUCount))
	spec.Memory = cmp.Or(int64(max(req.MemoryMB, req.MaxMemoryMB))<<20, from.Memory)
	spec.Disk = from.Disk + int64(req.MinFreeDiskMB)<<20
	return spec
}
