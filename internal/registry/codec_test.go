package registry

import (
	"encoding/hex"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// The bytes in this file are what registries and catalogs hold. If one of these tests fails, the stored format has changed.

var (
	ownUID   = actor.UID{1, 2, 3, 15: 4}
	otherUID = actor.UID{5, 6, 7, 15: 8}
	ownPack  = actor.PackID{Owner: ownUID, Fence: 300, N: 70000}
	lentPack = actor.PackID{Owner: otherUID, Fence: 1 << 40, N: 1<<32 - 1}
	ownRoot  = actor.Root{Pack: ownPack, Offset: 129, Length: 5000, Sum: [16]byte{9, 15: 10}}
)

// fullRecord has every optional part.
func fullRecord() actor.Record {
	return actor.Record{
		ID:                 "a",
		UID:                ownUID,
		Template:           "box",
		Fence:              301,
		Holder:             actor.Holder{Node: "ann", Boot: 1<<64 - 1},
		LastNode:           "bob",
		Epoch:              12,
		Seq:                1000,
		Head:               actor.Head{Epoch: 11, Root: ownRoot, Build: "b1"},
		Unsaved:            true,
		Settled:            900,
		Rollbacks:          2,
		Lost:               []actor.SeqRange{{First: 3, Last: 4}, {First: 800, Last: 900}},
		LostPages:          1,
		Exits:              actor.Exits{Count: 3, Unasked: 2, At: -5, Cause: "exit 1", Unrestorable: true},
		Timeline:           "\x00\xff",
		Origin:             actor.Origin{Source: otherUID, Checkpoint: 7, Rollbacks: 1, Pin: lentPack},
		Lent:               ownPack,
		CommitRevision:     4000,
		PreviousCheckpoint: 10,
		LastReboot:         6,
		Command:            []string{"sh", ""},
		Limits:             actor.Limits{Memory: 1 << 30, Disk: 1 << 33, CPUs: 1.5, SetsEgress: true, AllowEgress: []string{"a.test:443"}},
	}
}

// checkStoredForm checks that value is encoded as golden, that golden is decoded as value, and that a byte more is refused.
func checkStoredForm[T any](t *testing.T, value T, encode func(T) []byte, decode func(*mvccpb.KeyValue) (T, error), golden string) {
	t.Helper()
	if got := hex.EncodeToString(encode(value)); got != golden {
		t.Errorf("the stored form is %s, want %s", got, golden)
		return
	}
	row := &mvccpb.KeyValue{Key: []byte(schema.RecordKey("a")), Value: must(hex.DecodeString(golden))}
	equal(t, "the decoded value", must(decode(row)), value)
	row.Value = append(row.Value, 0xff)
	if _, err := decode(row); err == nil {
		t.Error("a value with a stray byte was accepted")
	}
}

func TestTheStoredFormOfRecords(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	checkStoredForm(t, actor.Record{ID: "a", UID: ownUID, Template: "box"}, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000")
	checkStoredForm(t, fullRecord(), encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78ad0203616e6effffffffffffffffff0103626f620ce8070b0100ac02f0a204"+
			"810188270900000000000000000000000000000a01840702020304a006840701010302fbffffffffffffffff010665786974203101020200ff030506"+
			"0700000000000000000000000008070100808080808020ffffffff0f0100ac02f0a20407a01f0a040262310506020273680006808080800480808080"+
			"2080808080808080fc3f01010a612e746573743a343433")
}

func TestTheStoredFormOfEgressHeaders(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	rec := actor.Record{ID: "a", UID: ownUID, Template: "box"}
	rec.Limits.SetsHeaders = true
	rec.Limits.EgressHeaders = []actor.EgressHeader{{Host: "h", Name: "n", Value: "v", Owner: "o", Encrypted: "e"}}
	checkStoredForm(t, rec, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+"0600000000"+"08010168016e0176016f0165")
}

func TestTheStoredFormOfAPrivilege(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	rec := actor.Record{ID: "a", UID: ownUID, Template: "box", Limits: actor.Limits{Privileged: true, SetsPrivileged: true}}
	checkStoredForm(t, rec, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+"0600000000"+"4601")
}

func TestARecordThatNamesTheAttemptWhichCreatedItIsStillRead(t *testing.T) {
	stored := must(hex.DecodeString("0101000000000000020102030000000000000000000000000403626f78000000000000000000000000" + "0f0705"))
	rec := must(decodeRecord(&mvccpb.KeyValue{Key: []byte(schema.RecordKey("a")), Value: stored}))
	equal(t, "the record", rec, actor.Record{ID: "a", UID: ownUID, Template: "box"})
}

func TestTheStoredFormOfTheCallThatMadeAFork(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	rec := actor.Record{ID: "a", UID: ownUID, Template: "box", Origin: actor.Origin{Call: 7}}
	checkStoredForm(t, rec, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+
			"0300000000000000000000000000000000000000000000"+"1007")
}

func TestTheStoredFormOfAProbation(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	rec := actor.Record{ID: "a", UID: ownUID, Template: "box", Exits: actor.Exits{Count: 3, Probation: 7}}
	checkStoredForm(t, rec, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+"01000300000000"+"1107")
}

func TestTheStoredFormOfRequestIDsAndLostRanges(t *testing.T) {
	entry := actor.Entry{Key: [16]byte{1, 15: 2}, Print: 1 << 63, Origin: 77, Seq: 1000, Epoch: 12, Undone: true}
	checkStoredForm(t, entry, encodeEntry, decodeEntry,
		"0101000000000000000000000000000002808080808080808080014de8070c01")
	page := actor.LostPage{Lost: fullRecord().Lost}
	checkStoredForm(t, page, encodeLost, decodeLost, "01020304a0068407")
	page.InPart = []actor.SeqRange{{First: 2, Last: 3}}
	checkStoredForm(t, page, encodeLost, decodeLost, "01020304a0068407"+"010203")
}

func TestTheStoredFormOfASplit(t *testing.T) {
	encode := func(r actor.Record) []byte { return encodeRecord(r, stamp{1, 7: 2}) }
	rec := actor.Record{ID: "a", UID: ownUID, Template: "box", Split: actor.SplitFatal, Fallbacks: []actor.Fallback{{}, {BeforeSplit: true}}}
	checkStoredForm(t, rec, encode, decodeRecord,
		"0101000000000000020102030000000000000000000000000403626f78000000000000000000000000"+"3203"+"1e00000000"+"1e00000000"+"33")
}

func TestTheStoredFormOfGarbageAndPins(t *testing.T) {
	g := actor.Garbage{Owner: ownUID, Packs: []actor.PackID{ownPack, lentPack}, Deleted: ownRoot}
	checkStoredForm(t, g, encodeGarbage, decodeGarbage,
		"01010203000000000000000000000000040200ac02f0a2040105060700000000000000000000000008808080808020ffffffff0f0100000000000000"+
			"00000000000000000000000100ac02f0a204810188270900000000000000000000000000000a")
	g = actor.Garbage{Owner: ownUID, Orphans: ownPack, Lent: ownPack, Unpin: lentPack}
	checkStoredForm(t, g, encodeGarbage, decodeGarbage,
		"01010203000000000000000000000000040000ac02f0a2040000ac02f0a2040105060700000000000000000000000008808080808020ffffffff0f")

	next := ownPack
	next.N++
	checkStoredForm(t, []actor.PackID{ownPack, next, lentPack}, encodePacks, decodePacks,
		"01020101020300000000000000000000000004ac02f0a204020105060700000000000000000000000008808080808020ffffffff0f01")
}

func TestTheStoredFormOfNonces(t *testing.T) {
	g := actor.Garbage{Owner: ownUID, Orphans: actor.PackID{Owner: ownUID, Fence: 3, Nonce: 5, N: 4}}
	checkStoredForm(t, g, encodeGarbage, decodeGarbage, "0101020300000000000000000000000004000203040500")
}

func TestTheStampOfAStep(t *testing.T) {
	step := ownership.Step{Record: fullRecord(), Clear: 5, Alive: ann, Gone: bob}
	step.Add = []actor.Entry{{Seq: 9}}
	step.Garbage = &actor.Garbage{Owner: ownUID}
	got := stampOf(step)
	equal(t, "the stamp", hex.EncodeToString(got[:]), "72d0b20755e92943")
}
