package peer

import (
	"fmt"
	"io"
	"reflect"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer/peerpb"
)

// maxMessage keeps a damaged length from exhausting memory. It is far more than a request's body may be.
const maxMessage = 1 << 30

// RecordCodec gives a record the form that it has in the registry. It travels so, and a node or a router of an older release
// then keeps the parts that it does not know.
type RecordCodec interface {
	Encode(actor.Record) []byte
	Decode(id actor.ID, stored []byte) (actor.Record, error)
}

// storedRecord is a record on its way.
type storedRecord struct {
	ID                actor.ID
	Revision, Created int64
	Stored            []byte
}

var (
	calls     = peerpb.File_peer_proto.Services().ByName("Node").Methods()
	frameType = (*peerpb.Frame)(nil).ProtoReflect().Type()

	recordType = reflect.TypeFor[actor.Record]()
	timeType   = reflect.TypeFor[time.Time]()
)

func argumentOf(method string) protoreflect.MessageType { return typeOf(callNamed(method).Input()) }
func answerOf(method string) protoreflect.MessageType   { return typeOf(callNamed(method).Output()) }

func callNamed(method string) protoreflect.MethodDescriptor {
	call := calls.ByName(protoreflect.Name(method))
	if call == nil {
		panic("peer.proto has no call " + method)
	}
	return call
}

func typeOf(message protoreflect.MessageDescriptor) protoreflect.MessageType {
	t, _ := protoregistry.GlobalTypes.FindMessageByName(message.FullName()) // The generated code has registered each one.
	return t
}

// codec sends Go values as the messages of peer.proto, each after its length.
type codec struct{ records RecordCodec }

func (c codec) write(w io.Writer, t protoreflect.MessageType, value any) error {
	message := t.New().Interface()
	if err := c.copy(reflect.ValueOf(message), reflect.ValueOf(value)); err != nil {
		return err
	}
	_, err := protodelim.MarshalTo(w, message)
	return err
}

// read decodes one message into what pointer points to. It reads no further.
func (c codec) read(r protodelim.Reader, t protoreflect.MessageType, pointer any) error {
	message := t.New().Interface()
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessage}).UnmarshalFrom(r, message); err != nil {
		return err
	}
	return c.copy(reflect.ValueOf(pointer), reflect.ValueOf(message))
}

// copy converts between one of our values and its generated twin, in either direction. The two then share their bytes.
func (c codec) copy(to, from reflect.Value) error {
	if to.Kind() == reflect.Pointer {
		if to.IsNil() {
			to.Set(reflect.New(to.Type().Elem()))
		}
		to = to.Elem()
	}
	from = reflect.Indirect(from)
	switch {
	case !from.IsValid(): // A map's entry may lack its value.
		return nil
	case from.Type() == recordType:
		r := from.Interface().(actor.Record)
		return c.copy(to, reflect.ValueOf(storedRecord{r.ID, r.Revision, r.Created, c.records.Encode(r)}))
	case to.Type() == recordType:
		return c.decodeRecord(to.Addr().Interface().(*actor.Record), from)
	case from.Type() == timeType:
		encoded, err := from.Interface().(time.Time).MarshalBinary()
		to.SetBytes(encoded)
		return err
	case to.Type() == timeType:
		return to.Addr().Interface().(*time.Time).UnmarshalBinary(from.Bytes())
	case from.Kind() == reflect.Struct && to.Kind() == reflect.Struct:
		return c.copyFields(to, from)
	case from.Kind() == reflect.Struct:
		return c.copy(to, from.FieldByName("Value"))
	case to.Kind() == reflect.Struct:
		return c.copy(to.FieldByName("Value"), from)
	case from.Type() == to.Type() && from.Kind() != reflect.Map:
		to.Set(from)
	case from.Kind() == reflect.Slice, from.Kind() == reflect.Array:
		return c.copyElements(to, from)
	case from.Kind() == reflect.Map:
		return c.copyEntries(to, from)
	default:
		to.Set(from.Convert(to.Type()))
	}
	return nil
}

func (c codec) decodeRecord(to *actor.Record, from reflect.Value) (err error) {
	var s storedRecord
	if err := c.copy(reflect.ValueOf(&s), from); err != nil {
		return err
	}
	*to, err = c.records.Decode(s.ID, s.Stored)
	to.Revision, to.Created = s.Revision, s.Created
	return err
}

func (c codec) copyFields(to, from reflect.Value) error {
	for _, pair := range pairFields(to.Type(), from.Type()) {
		if field := from.Field(pair.from); !field.IsZero() {
			if err := c.copy(to.Field(pair.to), field); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c codec) copyElements(to, from reflect.Value) error {
	if to.Kind() == reflect.Slice {
		to.Set(reflect.MakeSlice(to.Type(), from.Len(), from.Len()))
	}
	if to.Len() != from.Len() {
		return fmt.Errorf("got %d elements for a %s", from.Len(), to.Type())
	}
	if to.Type().Elem() == from.Type().Elem() {
		reflect.Copy(to, from)
		return nil
	}
	for i := range from.Len() {
		if err := c.copy(to.Index(i), from.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

// copyEntries makes a map even if it is empty, since a header that was there must take more fields.
func (c codec) copyEntries(to, from reflect.Value) error {
	to.Set(reflect.MakeMapWithSize(to.Type(), from.Len()))
	for key, value := range from.Seq2() {
		converted := reflect.New(to.Type().Elem()).Elem()
		if err := c.copy(converted, value); err != nil {
			return err
		}
		to.SetMapIndex(key.Convert(to.Type().Key()), converted)
	}
	return nil
}

// fieldPair has the indexes of two fields of one name.
type fieldPair struct{ to, from int }

// fieldPairs keeps the results of pairFields, by its arguments.
var fieldPairs sync.Map

// pairFields matches the fields of two structs by name, whatever its case. TestEveryFieldTravels fails if one of ours has no twin.
func pairFields(to, from reflect.Type) []fieldPair {
	key := [2]reflect.Type{to, from}
	if known, ok := fieldPairs.Load(key); ok {
		return known.([]fieldPair)
	}
	var pairs []fieldPair
	for f := range from.Fields() {
		for t := range to.Fields() {
			if f.IsExported() && t.IsExported() && strings.EqualFold(f.Name, t.Name) {
				pairs = append(pairs, fieldPair{t.Index[0], f.Index[0]})
			}
		}
	}
	fieldPairs.Store(key, pairs)
	return pairs
}
