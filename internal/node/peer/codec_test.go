package peer

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

var records registry.RecordCodec

// filler sets every field of a value, and each to something else.
type filler struct{ last int }

func (f *filler) fill(v reflect.Value) {
	f.last++
	switch {
	case !v.CanSet(), v.Kind() == reflect.Interface: // The only interface is Attempt.Upstream, which follows the message.
	case v.Type() == timeType:
		v.Set(reflect.ValueOf(time.Unix(int64(f.last), 0).UTC()))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i))
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		f.fill(key)
		f.fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("\xff", f.last))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt(): // The numbers are large, so that a narrower twin loses them.
		v.SetInt(-1<<(v.Type().Bits()-2) - int64(f.last%60))
	case v.CanUint():
		v.SetUint(1<<(v.Type().Bits()-1) + uint64(f.last%120))
	default:
		v.SetFloat(float64(f.last) + 0.1)
	}
	if v.Type() == recordType {
		makeStorable(v.Addr().Interface().(*actor.Record))
	}
}

// makeStorable sets the fields of a record that cannot have just any value.
func makeStorable(r *actor.Record) {
	for i := range r.Fallbacks {
		r.Fallbacks[i].Build = r.Head.Build
		r.Fallbacks[i].Awake = false // Only the head keeps it.
	}
	for i := range r.Limits.EgressHeaders {
		r.Limits.EgressHeaders[i].Life = "" // It is a part of Owner.
	}
	r.Carried = "\xc8\x01\x02hi\xff\x01\x00" // These are the parts 200 and 255.
}

// differences names the fields in which two values differ.
func differences(path string, a, b reflect.Value) (paths []string) {
	a, b = reflect.Indirect(a), reflect.Indirect(b)
	switch {
	case !b.IsValid():
		return []string{path}
	case a.Type() == timeType:
		if a.Interface().(time.Time).Equal(b.Interface().(time.Time)) {
			return nil
		}
	case a.Kind() == reflect.Struct:
		for field := range a.Type().Fields() {
			if field.IsExported() {
				paths = append(paths, differences(path+"."+field.Name, a.FieldByIndex(field.Index), b.FieldByIndex(field.Index))...)
			}
		}
		return paths
	case a.Kind() == reflect.Slice && a.Len() == b.Len():
		for i := range a.Len() {
			paths = append(paths, differences(path, a.Index(i), b.Index(i))...)
		}
		return paths
	case reflect.DeepEqual(a.Interface(), b.Interface()):
		return nil
	}
	return []string{path}
}

func travel[T any](t testing.TB, as protoreflect.MessageType, sent T) (got T) {
	var wire bytes.Buffer
	c := codec{records}
	if err := c.write(&wire, as, sent); err != nil {
		t.Fatal(err)
	}
	if err := c.read(&wire, as, &got); err != nil {
		t.Fatal(err)
	}
	return got
}

func checkTravels[T any](t *testing.T, as protoreflect.MessageType) {
	var sent T
	if got := travel(t, as, sent); !reflect.DeepEqual(got, sent) && reflect.TypeFor[T]().Kind() == reflect.Struct {
		t.Errorf("a zero %T arrives as %+v", sent, got)
	}
	new(filler).fill(reflect.ValueOf(&sent).Elem())
	got := travel(t, as, sent)
	for _, path := range differences(fmt.Sprintf("%T", sent), reflect.ValueOf(sent), reflect.ValueOf(got)) {
		t.Errorf("%s is lost on its way. Add it to peerpb/peer.proto and run `make proto`, or if it is a record's, to the registry's codec", path)
	}
}

func checkArgument[Q any](t *testing.T, method string) string {
	checkTravels[Q](t, argumentOf(method))
	return method
}

func (q Question[Q, A]) check(t *testing.T) string {
	checkTravels[A](t, answerOf(q.name))
	return checkArgument[Q](t, q.name)
}

func TestEveryFieldTravels(t *testing.T) {
	checkTravels[frame](t, frameType)
	checked := []string{
		checkArgument[Attempt](t, "serve"),
		checkArgument[Drop](t, "drop"),
		checkArgument[Prefetch](t, "prefetch"),
		checkArgument[Drain](t, "drain"),
		checkArgument[bool](t, "load"),
		PermitsQuestion.check(t),
		OutputQuestion.check(t),
		HeldQuestion.check(t),
		ReachQuestion.check(t),
		RelayQuestion.check(t),
		HoldingQuestion.check(t),
		HoldingNotice.check(t),
		ReportQuestion.check(t),
		OverviewQuestion.check(t),
		ShortageQuestion.check(t),
		WakesQuestion.check(t),
		WarmQuestion.check(t),
		SteadyQuestion.check(t),
		PrepareQuestion.check(t),
		RouterNotice.check(t),
		RoutersQuestion.check(t),
		checkArgument[bool](t, "tunnel"),
	}
	for i := range calls.Len() {
		if name := string(calls.Get(i).Name()); !slices.Contains(checked, name) {
			t.Errorf("add the call %s to this test", name)
		}
	}
}

func TestAnEmptyHeaderStaysApartFromNone(t *testing.T) {
	sent := Attempt{Request: Request{Header: http.Header{}}}
	if got := travel(t, argumentOf("serve"), sent); got.Header == nil || got.Trailer != nil {
		t.Errorf("got the header %#v and the trailer %#v", got.Header, got.Trailer)
	}
	sent.Header = http.Header{"None": nil, "Empty": {""}}
	if got := travel(t, argumentOf("serve"), sent); !reflect.DeepEqual(got.Header, sent.Header) {
		t.Errorf("got the header %#v", got.Header)
	}
}

func TestAFieldOfALaterReleaseIsIgnored(t *testing.T) {
	message := protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), "later")
	message = protowire.AppendVarint(protowire.AppendTag(message, 1, protowire.VarintType), 1)
	var got Drain
	err := codec{records}.read(bytes.NewReader(protowire.AppendBytes(nil, message)), argumentOf("drain"), &got)
	if err != nil || got != (Drain{Undo: true}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// BenchmarkASmallCall encodes and decodes all the messages of one request to an actor.
func BenchmarkASmallCall(b *testing.B) {
	header := http.Header{"Content-Type": {"text/plain"}, "User-Agent": {"a client"}, "Accept": {"*/*"}}
	record := actor.Record{ID: "a", UID: actor.UID{1}, Template: "box", Fence: 3, Holder: actor.Holder{Node: "n", Boot: 1}, Revision: 9}
	attempt := Attempt{Record: record, Counter: 1, Wait: time.Minute, Request: Request{Key: "id", Method: "GET", Target: "/", Header: header}}
	frames := []frame{
		{Event: &Event{Stage: Queued}},
		{Event: &Event{Stage: Delivered}},
		{Event: &Event{Stage: Begun, Status: 200, Header: header, Body: []byte("ok")}},
		{End: true},
	}
	for b.Loop() {
		travel(b, argumentOf("serve"), attempt)
		for _, f := range frames {
			travel(b, frameType, f)
		}
	}
}
