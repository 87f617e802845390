package mailbox

import (
	"slices"
	"testing"
	"time"
)

func request(router, counter, after uint64, arrived int64) *QueuedRequest[string] {
	return &QueuedRequest[string]{Router: router, Counter: counter, After: after, Arrived: time.Unix(arrived, 0)}
}

func put(t *testing.T, b *Box[string], requests ...*QueuedRequest[string]) {
	t.Helper()
	for _, l := range requests {
		if err := b.Put(l); err != nil {
			t.Fatal(err)
		}
	}
}

func TestArrivalOrdersRoutersAndCountersOrderEach(t *testing.T) {
	var b Box[string]
	a1 := request(1, 1, 0, 20)
	a2 := request(1, 2, 1, 5)
	b1 := request(2, 1, 0, 3)
	put(t, &b, a1, a2, b1)
	if got := b.Drain(); !slices.Equal(got, []*QueuedRequest[string]{b1, a1, a2}) {
		t.Errorf("got %v", got)
	}
}

func TestWithdrawTakesItsFollowers(t *testing.T) {
	var b Box[string]
	a1 := request(1, 1, 0, 1)
	a2 := request(1, 2, 1, 2)
	b1 := request(2, 1, 0, 3)
	a3 := request(1, 3, 2, 4)
	put(t, &b, a1, a2, b1, a3)
	if got := b.Withdraw(a2); !slices.Equal(got, []*QueuedRequest[string]{a2, a3}) {
		t.Errorf("withdrew %v", got)
	}
	if err := b.Put(a3); err != ErrOutOfOrder {
		t.Errorf("a request overtook one that will be sent again: %v", err)
	}
	if got := b.Withdraw(a2); len(got) > 0 {
		t.Errorf("withdrew %v for a request that was gone", got)
	}
}

func TestALateRequestIsKnown(t *testing.T) {
	var b Box[string]
	first := request(1, 1, 0, 1)
	second := request(1, 2, 0, 2)
	put(t, &b, second)
	if err := b.Put(first); err != ErrOutOfOrder {
		t.Errorf("queued behind its successor: %v", err)
	}
	if ok, late := b.Take(second); !ok || late {
		t.Errorf("Take = %v, %v", ok, late)
	}
	put(t, &b, first, request(1, 3, 2, 3))
	if ok, late := b.Take(first); !ok || !late {
		t.Errorf("Take of a late request = %v, %v", ok, late)
	}
}

func TestBounds(t *testing.T) {
	var b Box[string]
	big := &QueuedRequest[string]{Bytes: MaxBytes}
	put(t, &b, big)
	if err := b.Put(&QueuedRequest[string]{Counter: 1, Bytes: 1}); err != ErrFull {
		t.Errorf("past MaxBytes: %v", err)
	}
	b.Expire(big)
	for i := range uint64(MaxRequests) {
		put(t, &b, &QueuedRequest[string]{Counter: i, Bytes: 1})
	}
	if err := b.Put(&QueuedRequest[string]{Counter: MaxRequests}); err != ErrFull {
		t.Errorf("past MaxRequests: %v", err)
	}
}

func TestARequestNeedsTheOneThatItFollows(t *testing.T) {
	var b Box[string]
	first := &QueuedRequest[string]{Router: 1, Counter: 1}
	second := &QueuedRequest[string]{Router: 1, Counter: 2, After: 1}
	if err := b.Put(second); err != ErrOutOfOrder {
		t.Errorf("without the first, the second got %v", err)
	}
	if b.Put(first) != nil || b.Put(second) != nil {
		t.Error("in order, they were refused")
	}
}

func TestAReservationHoldsUpLaterRequestsOnlyForAWhile(t *testing.T) {
	var b Box[int]
	start := time.Unix(1, 0)
	b.Reserve(&Reservation{Router: 1, Counter: 1, Arrived: start, Until: start.Add(time.Hour)}, start)
	later := &QueuedRequest[int]{Router: 2, Counter: 1, Arrived: start.Add(time.Second)}
	turn := start.Add(time.Minute)
	for _, now := range []time.Time{turn, turn.Add(time.Second / 2), turn.Add(time.Second)} {
		if got := b.YieldUntil(later, now, time.Second).Sub(turn); got != time.Second {
			t.Errorf("%v into its turn, the request waits for %v in all", now.Sub(turn), got)
		}
	}
}
