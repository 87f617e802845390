package ownership

import "github.com/torpor-dev/torpor/internal/actor"

// SetLimits changes an actor's own limits. If r is held, only its holder may take this step.
// Old exits are forgotten, since the new limits may be what the guest lacked. So a split head gets one more try.
func SetLimits(r actor.Record, change actor.LimitChange) (Step, error) {
	r.Limits = r.LimitsAsAsked(change.Template)
	limits, err := change.Apply(r.Limits)
	if err != nil {
		return Step{}, err
	}
	// A holder asks the guest itself, which may have run since its head.
	if !r.Held() {
		if err := change.CheckLasting(r.Limits, r.Head.Lasting); err != nil {
			return Step{}, err
		}
	}
	if !r.Limits.Has(limits) {
		r.Exits = actor.Exits{}
		if r.Split == actor.SplitFatal {
			r.Split = actor.SplitOnTrial
		}
	}
	r.Limits = limits
	return Step{Record: r, Alive: r.Holder}, nil
}
