package instance

// BatchTrickles implements node.Instance.
func (inst *instance) BatchTrickles(on bool) { inst.network.BatchTrickles(on) }
