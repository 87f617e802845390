package registry

import "github.com/torpor-dev/torpor/internal/actor"

// CheckRoom refuses a change that would add to a registry that is full. It makes no call.
// The members refuse nothing themselves, so the actors that exist go on, and can be deleted to make room.
func (r *Registry) CheckRoom() error {
	if r.shortOfMemory.Load() {
		return actor.Errorf(actor.Overloaded, "this node keeps the registry in its own RAM, and has no room to add to it: "+
			"delete some actors or templates, or give it a larger --node-memory")
	}
	if r.pool.full.Load() {
		return actor.Errorf(actor.Overloaded, "the registry is full, so nothing can be added to it: delete some actors or templates")
	}
	return nil
}

// SetShortOfMemory says whether this process, in which the registry's only member runs, has too little RAM for that to grow.
func (r *Registry) SetShortOfMemory(short bool) { r.shortOfMemory.Store(short) }
