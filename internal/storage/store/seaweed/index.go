package seaweed

import (
	"context"
	"fmt"
	"hash/crc64"
	"maps"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// knownPrefix is a header of our patch 0040. A request gives the length and the CRC of the rows that the client has.
// The answer has the header if it leaves those out.
const knownPrefix = "known-prefix"

// Index is a copy of the keys that one server has in one volume. The zero Index is empty.
type Index struct {
	keys []Key // keys is sorted.
	// length and sum describe the start of the server's file, which the keys came from.
	length int
	sum    uint64
}

// Keys returns the keys in order. Do not change the slice.
func (x *Index) Keys() []Key { return x.keys }

// Has reports whether the server had a key.
func (x *Index) Has(key Key) bool {
	_, found := slices.BinarySearch(x.keys, key)
	return found
}

// Refresh brings x up to date, and returns the keys that may have come or gone, and how many rows it read. It reads only the new
// rows, unless the server's file no longer begins as it did. So a vacuum, or another disk, needs no notice. An error leaves x alone.
func (c *Client) Refresh(ctx context.Context, volume int, x *Index) (changed []Key, read int, err error) {
	var header metadata.MD
	ctx = metadata.AppendToOutgoingContext(ctx, knownPrefix, fmt.Sprint(x.length, x.sum))
	file, err := c.indexFile(ctx, volume, grpc.Header(&header))
	if err != nil {
		return nil, 0, err
	}
	rows := decodeRows(file)
	if x.length > 0 && len(header.Get(knownPrefix)) > 0 {
		changed = x.apply(rows)
	} else {
		changed = x.replace(rows)
	}
	x.length += len(rows) * rowSize
	x.sum = crc64.Update(x.sum, crc64.MakeTable(crc64.ECMA), file[:len(rows)*rowSize])
	return changed, len(rows), nil
}

// apply adds rows that follow those which x has.
func (x *Index) apply(rows []row) (changed []Key) {
	for _, r := range rows {
		switch i, found := slices.BinarySearch(x.keys, r.key); {
		case found && r.deleted():
			x.keys = slices.Delete(x.keys, i, i+1)
		case !found && !r.deleted():
			x.keys = slices.Insert(x.keys, i, r.key)
		default:
			continue
		}
		changed = append(changed, r.key)
	}
	return changed
}

// replace starts afresh from all the rows of a file.
func (x *Index) replace(rows []row) (changed []Key) {
	old := *x
	*x = Index{keys: slices.Sorted(maps.Keys(liveKeys(rows)))}
	added := slices.DeleteFunc(slices.Clone(x.keys), old.Has)
	return append(added, slices.DeleteFunc(old.keys, x.Has)...)
}
