package instance

import "time"

// These implement node.Trickler.

func (inst *instance) BatchTrickles(on bool)  { inst.network.BatchTrickles(on) }
func (inst *instance) LastTrickle() time.Time { return inst.network.LastTrickle() }
