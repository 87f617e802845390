package readahead

import (
	"slices"
	"testing"
)

func TestAnOrderIsDecodedAsFarAsItCanBe(t *testing.T) {
	order := Order{7, 8, 9, 0, 1<<32 - 1, 3, 4}
	data := order.Encode()
	for _, c := range []struct {
		data         []byte
		limit, count int
	}{{data, 100, len(order)}, {data, 2, 2}, {data[:len(data)-1], 100, 5}, {nil, 100, 0}} {
		if got := DecodeOrder(c.data, c.limit); !slices.Equal(got, order[:c.count]) {
			t.Errorf("%d bytes with a limit of %d gave %v", len(c.data), c.limit, got)
		}
	}
}
