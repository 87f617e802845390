package kv

import "github.com/torpor-dev/torpor/internal/actor"

// CheckRoom refuses a change that would add to a registry that is full. It makes no call.
// The members refuse nothing themselves, so the actors that exist go on, and can be deleted to make room.
func (r *Client) CheckRoom() error {
	if r.pool.full.Load() {
		return actor.Errorf(actor.Overloaded, "the registry is full, so nothing can be added to it: delete some actors or templates. "+
			"A node that runs its own registry can also be given a larger --node-memory")
	}
	return nil
}
