package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestTheStoredFormOfUsage(t *testing.T) {
	used := actor.Usage{CPU: 1, Wakes: 2, Received: 3, Sent: 4, Stored: 5, Inherited: 6, LastUse: 7}
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	checkStoredForm(t, actor.Record{ID: "a", UID: ownUID, Template: "box", Born: 9, Usage: used}, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+"1609"+"1701020304050607")
}
