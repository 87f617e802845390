package registry

import "github.com/torpor-dev/torpor/internal/actor"

// This is one more tag of a record's optional parts:
//
//	24  checkpoint moves stage needsTier coldBytes
const tagCooled = 24

// cooledPart writes that part, unless it is zero. It adds to the usage, and so must follow that.
func (e *encoder) cooledPart(r *actor.Record) {
	if r.Cooled == (actor.Cooled{}) && r.Usage.Cold == 0 {
		return
	}
	e.Uint(tagCooled)
	e.Uint(uint64(r.Cooled.Checkpoint))
	e.Uint(r.Cooled.Moves)
	e.Uint(uint64(r.Cooled.Stage))
	e.flag(r.Cooled.NeedsTier)
	e.Uint(uint64(r.Usage.Cold))
}

func (d *decoder) cooledPart(r *actor.Record) {
	r.Cooled.Checkpoint = actor.Epoch(d.number())
	r.Cooled.Moves = d.number()
	r.Cooled.Stage = actor.CoolingStage(d.number())
	r.Cooled.NeedsTier = d.flag()
	r.Usage.Cold = int64(d.number())
}
