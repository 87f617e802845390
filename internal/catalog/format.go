package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Every object of the catalog is a body, compressed with zstd and then encrypted by datakey.Seal.
// In the body, numbers are uvarints:
//
//	body:   length header(JSON) change...
//	change: length key (0 for a deletion, or else length+1 value)

const (
	kindSegment  = store.KindSegment
	kindSnapshot = store.KindSnapshot
	kindPart     = store.KindPart
	kindInquiry  = store.KindInquiry
	kindInterim  = store.KindInterim
	kindClosure  = store.KindClosure
	kindTenure   = store.KindTenure
	kindEra      = store.KindEra
	kindNotice   = store.KindNotice
)

// An object's number is its generation, followed by claimBits of its claim. That is 400 years of 10,000 claims a second.
const (
	claimBits     = 47
	maxGeneration = store.MaxNumber >> claimBits
)

func numberOf(generation, claim uint64) uint64 { return generation<<claimBits | claim }
func generationOf(o store.Object) uint64       { return o.Number >> claimBits }
func claimOf(o store.Object) uint64            { return o.Number & (1<<claimBits - 1) }

// isSegment reports whether an object is a segment, of either kind.
func isSegment(o store.Object) bool { return o.Kind == kindSegment || o.Kind == kindInterim }

// hasChanges reports whether an object is a segment, a snapshot or a part.
func hasChanges(o store.Object) bool {
	return isSegment(o) || o.Kind == kindSnapshot || o.Kind == kindPart
}

// hasClaim reports whether an object's number holds a claim. That of a bid or a wrapped key is random, and that of a build is a hash.
func hasClaim(o store.Object) bool {
	return hasChanges(o) || slices.Contains([]store.Kind{kindInquiry, kindTenure, kindEra, kindNotice}, o.Kind)
}

// describe names an object in a message.
func describe(o store.Object) string {
	kinds := map[store.Kind]string{
		kindSegment: "segment", kindSnapshot: "snapshot", kindPart: "part", kindInquiry: "inquiry", kindInterim: "interim segment",
		kindEra: "era", kindNotice: "notice",
	}
	return fmt.Sprintf("%s %d of generation %d", kinds[o.Kind], claimOf(o), generationOf(o))
}

// header describes a segment or a snapshot. That of a part is empty.
type header struct {
	Cluster string `json:",omitzero"`
	// Lineage tells apart the registries that were rebuilt from two copies of a store. A rebuild's own snapshot has none.
	Lineage string `json:",omitzero"`
	// The object has each key that changed after revision From, as it was at revision To. A snapshot's From is zero.
	From int64 `json:",omitzero"`
	To   int64 `json:",omitzero"`
	// Changed is the revision of the latest change that the object has.
	Changed int64 `json:",omitzero"`
	// Point is a committed place in the registry's log, no earlier than To.
	Point logmark.Point `json:",omitzero"`
	// Claim is the ID of the claim that was made at revision To.
	Claim string `json:",omitzero"`
	// Logged is the ClaimID of a mark that had reached To. Only a snapshot has it, and only if the mark was rising meanwhile.
	Logged string `json:",omitzero"`
	// Parts has the numbers of the objects that hold its earlier changes, in order. A later change to a key replaces an earlier one.
	Parts []uint64 `json:",omitzero"`
	// Pages counts the first Parts that hold no deletion and no key twice. A reader need not keep those in memory.
	Pages int `json:",omitzero"`
}

// contents is a decoded object.
type contents struct {
	header
	changes []kv.Change
	size    int // size is the object's size in the store.
}

func appendChange(body []byte, c kv.Change) []byte {
	body = binary.AppendUvarint(body, uint64(len(c.Key)))
	body = append(body, c.Key...)
	if c.Deleted {
		return append(body, 0)
	}
	body = binary.AppendUvarint(body, uint64(len(c.Value))+1)
	return append(body, c.Value...)
}

var errMalformed = fmt.Errorf("it is malformed, or is from a newer Torpor: %w", actor.ErrDamaged)

// cutField splits a field off the front of body. The field's length is stored with bias added to it.
// With a bias of 1, a stored 0 means that the field is not present.
func cutField(body []byte, bias uint64) (field, rest []byte, present bool, err error) {
	length, n := binary.Uvarint(body)
	if n <= 0 {
		return nil, nil, false, errMalformed
	}
	body = body[n:]
	if length < bias {
		return nil, body, false, nil
	}
	length -= bias
	if length > uint64(len(body)) {
		return nil, nil, false, errMalformed
	}
	return body[:length], body[length:], true, nil
}

func decodeBody(body []byte) (contents, error) {
	var c contents
	text, body, _, err := cutField(body, 0)
	if err != nil || json.Unmarshal(text, &c.header) != nil || c.Pages < 0 || c.Pages > len(c.Parts) {
		return contents{}, errMalformed
	}
	for len(body) > 0 {
		key, rest, _, err := cutField(body, 0)
		if err != nil {
			return contents{}, err
		}
		value, rest, present, err := cutField(rest, 1)
		if err != nil {
			return contents{}, err
		}
		c.changes = append(c.changes, kv.Change{Key: string(key), Value: value, Deleted: !present})
		body = rest
	}
	return c, nil
}

var (
	// A short window keeps the encoder near 1 MB of a heap that may be small. Neighbouring keys are the most alike.
	compressor = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(128<<10),
			zstd.WithEncoderConcurrency(2),
		))
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder { return must(zstd.NewReader(nil)) })
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // This cannot happen: the options, the lengths of keys and the types for JSON are constants.
	}
	return v
}

// put stores an object, and returns its size. changes is what appendChange has made.
func (c Catalog) put(ctx context.Context, o store.Object, h header, changes []byte) (int, error) {
	text := must(json.Marshal(h))
	body := slices.Concat(binary.AppendUvarint(nil, uint64(len(text))), text, changes)
	sealed := datakey.Seal(c.Key, o, compressor().EncodeAll(body, nil))
	if err := store.PutObject(ctx, c.Store, o, sealed); err != nil {
		return 0, fmt.Errorf("put %s: %w", describe(o), err)
	}
	return len(sealed), nil
}

// read returns an object's contents. The store's own checksum has passed before
// the object is decrypted, so one that does not decrypt is ErrForeign, and not damaged.
func (c Catalog) read(ctx context.Context, o store.Object) (contents, error) {
	sealed, err := store.ReadObject(ctx, c.Store, o, nil)
	var found contents
	if err == nil {
		found, err = c.open(o, sealed)
	}
	if c.impatient && errors.Is(err, store.ErrUnreadable) {
		err = store.Damaged(o.ID(), err)
	}
	if err != nil {
		return contents{}, fmt.Errorf("read %s: %w", describe(o), err)
	}
	return found, nil
}

// open decrypts, decompresses and decodes an object.
func (c Catalog) open(o store.Object, sealed []byte) (contents, error) {
	compressed, err := datakey.Unseal(c.Key, o, sealed)
	if errors.Is(err, datakey.ErrNotSealed) {
		return contents{}, errMalformed
	}
	if err != nil {
		return contents{}, fmt.Errorf("%w, or its catalog was encrypted under another data key", ErrForeign)
	}
	body, err := decompressor().DecodeAll(compressed, nil)
	if err != nil {
		return contents{}, errors.Join(errMalformed, err)
	}
	found, err := decodeBody(body)
	found.size = len(sealed)
	return found, err
}

// list returns the segments, snapshots and parts, in the order of their numbers.
func (c Catalog) list(ctx context.Context) ([]store.Object, error) {
	objects, _, err := c.survey(ctx)
	return objects, err
}

// survey is list, and also returns the latest generation that is over: one that has a closure, or a successor.
func (c Catalog) survey(ctx context.Context) (objects []store.Object, over uint64, err error) {
	return c.surveyFor(ctx, hasChanges)
}

// surveyFor is survey for the objects that are wanted.
func (c Catalog) surveyFor(ctx context.Context, wanted func(store.Object) bool) (objects []store.Object, over uint64, err error) {
	objects, err = c.Store.Objects(ctx)
	if err != nil {
		return nil, 0, err
	}
	c.listed.note(objects)
	for _, o := range objects {
		if o == closure(generationOf(o)) {
			over = max(over, generationOf(o))
		}
	}
	objects = slices.DeleteFunc(objects, func(o store.Object) bool { return !wanted(o) })
	slices.SortStableFunc(objects, func(a, b store.Object) int { return cmp.Compare(a.Number, b.Number) })
	if len(objects) > 0 {
		over = max(over+1, generationOf(objects[len(objects)-1])) - 1
	}
	return objects, over, nil
}
