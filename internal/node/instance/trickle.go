package instance

// BatchTrickles implements node.Trickler.
func (inst *instance) BatchTrickles(on bool) { inst.network.BatchTrickles(on) }
