package api

import (
	"cmp"
	"io"
	"net/http"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/token"
)

const (
	// requestCost is for a request's goroutines and buffers, and its connection's.
	requestCost = 32 << 10
	// backlogCost is for what piles up, here and on the actor's node, behind a client that does not take its answer.
	backlogCost = 5 << 19
	// leastBudget lets a limited token send the largest body.
	leastBudget = 2*maxBody + 32<<20
	// adminWeight is how many times what is free an admin may hold.
	adminWeight = 15
)

// budget bounds the memory of the requests in progress. A caller may hold only as much as is left
// for the others: so one alone gets half, two get a third each, and a newcomer always finds room.
type budget struct {
	size int64

	mu    sync.Mutex
	total int64
	held  map[string]int64 // by caller
}

func newBudget(size int64) *budget {
	return &budget{size: max(size, leastBudget), held: map[string]int64{}}
}

func (b *budget) used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}

// share is one request's part of the budget.
type share struct {
	budget *budget
	caller string
	weight int64
	bytes  int64 // guarded by budget.mu
	ended  bool  // guarded by budget.mu
}

// open returns an empty share. Tokens that were minted from an issued one count as that one, or minting would be a way to more.
func (b *budget) open(g token.Grant) *share {
	s := &share{budget: b, caller: cmp.Or(g.Payer, g.ID(), "/"+g.Name), weight: 1}
	if g.Admin() {
		s.weight = adminWeight
	}
	return s
}

// cost is what a request takes before its body. A limited token must run out of its share before the node runs out of descriptors.
func (s *share) cost(r *http.Request) int64 {
	cost := requestCost + 3*int64(headSize(r))
	if s.weight == 1 {
		return max(cost, s.budget.size/door.DescriptorBudget())
	}
	return cost
}

func (s *share) take(n int64) error {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.ended || b.held[s.caller]+n > s.weight*(b.size-b.total-n) {
		return actor.Errorf(actor.Overloaded, "this router holds too many requests, or too large ones, for this token: try again, or use another router")
	}
	s.bytes, b.held[s.caller], b.total = s.bytes+n, b.held[s.caller]+n, b.total+n
	return nil
}

func (s *share) end() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held[s.caller], b.total = b.held[s.caller]-s.bytes, b.total-s.bytes
	if b.held[s.caller] == 0 {
		delete(b.held, s.caller)
	}
	s.bytes = 0
	s.ended = true
}

// backlog is a limited token's toll. An admin pays none, since to break off an answer is worse than a 429.
func (b *budget) backlog(g token.Grant) door.WriteCharge {
	return func() (func(), error) {
		s := b.open(g)
		return s.end, s.take(backlogCost)
	}
}

// counted is a body whose bytes are paid for as they are read. No handler keeps more than maxBody of one.
type counted struct {
	io.ReadCloser
	share  *share
	unpaid int64 // how many more may have to be paid for
	err    error // other than io.EOF
}

func (c *counted) Read(p []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.ReadCloser.Read(p)
	if due := min(int64(n), c.unpaid); due > 0 {
		c.unpaid -= due
		err = cmp.Or(c.share.take(due), err)
	}
	if err != io.EOF {
		c.err = err
	}
	return n, err
}

// streamed says that the handler keeps none of the body.
func streamed(r *http.Request) {
	if c, ok := r.Body.(*counted); ok {
		c.unpaid = 0
	}
}

// bodyError returns why the body could not be read, if it could not.
func bodyError(r *http.Request) error {
	if c, ok := r.Body.(*counted); ok && actor.CodeOf(c.err) != "" {
		return c.err
	}
	return nil
}
