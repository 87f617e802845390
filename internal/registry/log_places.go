package registry

import (
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
)

// LogPlaces lists the keepers of some store servers, and the anchors of the registry's members.
func (r *Registry) LogPlaces([]actor.StoreServer) nodelog.Cluster { return nodelog.Cluster{} }
