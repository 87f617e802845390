package registry

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// firstCarriedTag begins the tags of the parts that a release which does not know them keeps, unread, whenever it rewrites a record.
// Such a part is one text. It needs no new format, so it suits a hint that stays true whatever else changes in the record.
// A release refuses a record with any other part that it does not know. So set the field of such a part only after actor.RequireFormat.
const firstCarriedTag = 200

// carriedPart reads a part that this release does not know.
func (d *decoder) carriedPart(r *actor.Record, tag uint64) {
	d.Require(tag >= firstCarriedTag)
	var part encoder
	part.Uint(tag)
	part.text(d.text())
	r.Carried += string(part.Writer)
}

// RecordCodec gives a record its stored form, for the calls between nodes. That form lacks ID, Revision and Created.
type RecordCodec struct{}

// Encode returns the stored form of r.
func (RecordCodec) Encode(r actor.Record) []byte { return encodeRecord(r, stamp{}) }

// Decode is the reverse of Encode.
func (RecordCodec) Decode(id actor.ID, stored []byte) (actor.Record, error) {
	row := &mvccpb.KeyValue{Key: []byte(schema.RecordKey(id)), Value: stored}
	d := newDecoder(row)
	r := d.record()
	r.ID = id
	return r, d.finish(row)
}
