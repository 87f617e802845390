package e2b

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"time"

	ownapi "github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/builder"
	"github.com/torpor-dev/torpor/internal/builder/confine"
	"github.com/torpor-dev/torpor/internal/builder/e2bplan"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// These are judgements.
const (
	// buildPatience is how long a build tries a call while the cluster is full or out of reach.
	buildPatience = 5 * time.Minute
	// builderMemory leaves room for a layer of zstd with a window of 128 MiB, which is the most that its own program reads by default.
	builderMemory = 512 << 20
	// builderCPU is for the layers and the uploads, since the steps run in an actor. builderTime is as long as a build's log is kept.
	builderCPU  = time.Hour
	builderTime = 24 * time.Hour
)

// NewBuilder returns a builder that calls its own node's API, at url. agent is the path of the guest agent's program.
func NewBuilder(url, token, agent string) *builder.Builder {
	api := ownapi.New(url, token)
	transport := api.HTTP.Transport.(*http.Transport)
	transport.IdleConnTimeout = 5 * time.Second // Each call of the SDK has a client of its own.
	// The other end is the node's own socket, whose certificate need not name its address.
	transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
	api = api.Retrying()
	api.KeepTrying = func(_ error, _ int, spent time.Duration) bool { return spent < buildPatience }
	return &builder.Builder{API: api, Agent: agent}
}

// buildJob is what the process of a build is given.
type buildJob struct {
	URL, Token, Agent string // These are for NewBuilder.
	ID                string
	IsAdmins          bool
	Request           buildRequest
	Template          e2bplan.Template
	Ceiling           *actor.Ceiling // processFor sets it for a tenant.
}

// processFor returns the process of one of the caller's builds. A tenant's pulls images only from where its guests may go.
// It has one temporary file at a time, for a layer or a copy, which may be as large as one of the tenant's disks.
func (s *Server) processFor(ctx context.Context, job buildJob) (confine.Process, error) {
	p := confine.Process{Limits: confine.Limits{Memory: builderMemory, CPU: builderCPU, Time: builderTime}}
	if !job.IsAdmins {
		err := callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
			a, err := s.Registry.Tenants().Get(ctx, grantOfBuilder(ctx).Tenant)
			p.File, job.Ceiling = a.Ceiling.Disk, &a.Ceiling
			p.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
				return s.DialFor(ctx, a.Tenant, address)
			}
			return err
		})
		if err != nil {
			return p, err
		}
	}
	var input bytes.Buffer
	encoder := json.NewEncoder(&input)
	encoder.SetEscapeHTML(false) // That could make the steps six times as long.
	err := encoder.Encode(job)
	p.Input = input.Bytes()
	return p, err
}

// BuilderMain runs a build and exits, if this process was started for one. A program that serves builds calls it first.
func BuilderMain() {
	confine.Main(func(input []byte, log io.Writer, dial rootfs.Dialer) []byte {
		var job buildJob
		if err := json.Unmarshal(input, &job); err != nil {
			return encode(outcomeAt("", err))
		}
		if !job.IsAdmins {
			job.Template.Dial = dial
		}
		return encode(job.run(context.Background(), log))
	})
}

func (job buildJob) run(ctx context.Context, log io.Writer) buildOutcome {
	b, req := NewBuilder(job.URL, job.Token, job.Agent), job.Request
	b.Log = log
	plan, err := job.Template.Plan(ctx, b.API)
	if err != nil {
		return outcomeAt("base", err)
	}
	first := ownapi.TemplateRequest{Spec: req.limit(plan, job.Ceiling)}
	first.Provenance = actor.Provenance{Source: "E2B's SDK, " + plan.Stage.Label, E2BBuild: job.ID, E2BName: req.Alias}
	name, first := withTags(first, req.Name, req.Tags)
	_, err = b.Build(ctx, name, plan.Stage, first)
	return outcomeAt(plan.PositionOf(err), err)
}
