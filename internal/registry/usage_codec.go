package registry

import "github.com/torpor-dev/torpor/internal/actor"

// These are more tags of a record's optional parts:
//
//	22  born
//	23  cpu wakes received sent stored inherited lastUse
const (
	tagBorn  = 22
	tagUsage = 23
)

// fieldsOf lists the fields of a usage in their stored order.
func fieldsOf(u *actor.Usage) [7]*int64 {
	return [...]*int64{&u.CPU, &u.Wakes, &u.Received, &u.Sent, &u.Stored, &u.Inherited, &u.LastUse}
}

func (e *encoder) usage(u actor.Usage) {
	for _, field := range fieldsOf(&u) {
		e.Uint(uint64(*field))
	}
}

func (d *decoder) usage() (u actor.Usage) {
	for _, field := range fieldsOf(&u) {
		*field = int64(d.number())
	}
	return u
}

// usageParts writes those of these parts that are not zero.
func (e *encoder) usageParts(r *actor.Record) {
	if r.Born != 0 {
		e.Uint(tagBorn)
		e.Uint(uint64(r.Born))
	}
	if r.Usage != (actor.Usage{}) {
		e.Uint(tagUsage)
		e.usage(r.Usage)
	}
}
