package registry

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// stepUse is what the builder last reported of a cached step. It has its own key, since a change to a template's
// would fail the creations of its actors that are under way.
type stepUse struct {
	Step  string
	Bytes int64
	Used  time.Time
}

// TemplateBuilds has the calls for the builds of templates: their cache, their logs, and those whose builder has died.
type TemplateBuilds struct{ r *Registry }

// TemplateBuilds returns the calls for the builds of templates.
func (r *Registry) TemplateBuilds() TemplateBuilds { return TemplateBuilds{r} }

// CachedSteps lists the build cache whose names begin with prefix.
func (tb TemplateBuilds) CachedSteps(ctx context.Context, prefix string) (steps []actor.CachedStep, _ error) {
	for after, more := "", true; more; {
		some, hasMore, err := tb.r.Templates().ListAfter(ctx, prefix, after)
		if err != nil {
			return nil, err
		}
		var names []string
		for _, t := range some {
			names = append(names, t.Name)
			after = t.Name
		}
		found, err := tb.readSteps(ctx, names)
		if err != nil {
			return nil, err
		}
		steps = append(steps, found...)
		more = hasMore
	}
	return steps, nil
}

// readSteps returns those of the named steps that exist.
func (tb TemplateBuilds) readSteps(ctx context.Context, names []string) (steps []actor.CachedStep, _ error) {
	for some := range slices.Chunk(names, kv.MaxBatch/2) {
		var gets []*pb.RequestOp
		for _, name := range some {
			gets = append(gets, kv.Get(schema.TemplatePrefix+name), kv.Get(schema.StepUsePrefix+name))
		}
		resp, err := tb.r.Run(ctx, gets...)
		if err != nil {
			return nil, err
		}
		for i := range some {
			stored, reported := kv.One(resp, 2*i), kv.One(resp, 2*i+1)
			if stored == nil {
				continue
			}
			t, err := decodeTemplate(stored)
			use := stepUse{Used: t.Created}
			if err == nil && reported != nil {
				use, err = kv.DecodeJSON[stepUse](reported)
			}
			if err != nil {
				return nil, err
			}
			steps = append(steps, actor.CachedStep{
				Name: t.Name, ID: t.UID, Of: t.Of, Step: use.Step, Bytes: use.Bytes, Created: t.Created, Used: use.Used,
			})
		}
	}
	return steps, nil
}

// UseSteps notes that cached steps are in use at now, and returns those that exist.
// A report that has an instruction also sets the step's instruction and size.
func (tb TemplateBuilds) UseSteps(ctx context.Context, reports []actor.CachedStep, now time.Time) ([]actor.CachedStep, error) {
	var names []string
	byName := map[string]actor.CachedStep{}
	for _, report := range reports {
		if _, seen := byName[report.Name]; !seen {
			names = append(names, report.Name)
		}
		byName[report.Name] = report
	}
	steps, err := tb.readSteps(ctx, names)
	if err != nil || len(steps) == 0 {
		return nil, err
	}
	var ops []*pb.RequestOp
	for i := range steps {
		s := &steps[i]
		s.Used = now
		if report := byName[s.Name]; report.Step != "" {
			s.Step, s.Bytes = report.Step, report.Bytes
		}
		note := kv.Put(schema.StepUsePrefix+s.Name, kv.EncodeJSON(stepUse{s.Step, s.Bytes, now}))
		ops = append(ops, kv.Nested(&pb.TxnRequest{Compare: kv.When(kv.ValueIs(schema.OwnerKey(s.ID), s.Name)), Success: kv.Do(note)}))
	}
	for some := range slices.Chunk(ops, kv.MaxBatch/2) {
		if _, err := tb.r.Txn(ctx, &pb.TxnRequest{Success: some}); err != nil {
			return nil, err
		}
	}
	return steps, nil
}
