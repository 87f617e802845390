package instance

import (
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/instance/lending"
)

// kinOf returns the guests that an actor may share memory with. It is zero if the actor has inherited no memory.
func (rt *Runtime) kinOf(rec actor.Record, t actor.Template) (kin lending.Kin) {
	switch {
	case rec.Origin.Pin != (actor.PackID{}):
		kin.Origin = rec.Origin.Pin
	case t.Build != "":
		kin.Origin = t.Root.Pack
	default:
		return kin
	}
	if rt.TenantOf != nil {
		kin.Owner = rt.TenantOf(rec.ID).ID
	}
	return kin
}
