package registry

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Serving gathers the calls that lie on a request's way. It implements node.Registry and router.Registry.
type Serving struct {
	*Registry
	actorCalls
	stepCalls
	timerCalls
}

// These names keep the fields of Serving from hiding the Registry's methods.
type (
	actorCalls = Actors
	stepCalls  = Steps
	timerCalls = HolderTimers
)

// Serving returns the calls for a node or a router.
func (r *Registry) Serving() Serving { return Serving{r, r.Actors(), r.Steps(), r.HolderTimers()} }

// TemplateOf is Templates.Of.
func (s Serving) TemplateOf(ctx context.Context, rec actor.Record) (actor.Template, error) {
	return s.Templates().Of(ctx, rec)
}

// CheckSeries is Series.Check.
func (s Serving) CheckSeries(ctx context.Context, series actor.Series) error {
	return s.Series().Check(ctx, series)
}

// BuildRetired is SandboxBuilds.IsRetired.
func (s Serving) BuildRetired(ctx context.Context, build string) (bool, error) {
	return s.SandboxBuilds().IsRetired(ctx, build)
}

// RaiseSpent is Tenants.RaiseSpent.
func (s Serving) RaiseSpent(ctx context.Context, t actor.Tenant, rec actor.Record) error {
	return s.Tenants().RaiseSpent(ctx, t, rec)
}
