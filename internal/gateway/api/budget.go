package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
)

const (
	// requestCost is for a request's goroutines and buffers, and its connection's.
	requestCost = 32 << 10
	// backlogCost is for what piles up, here and on the actor's node, behind a client that does not take its answer. It is
	// 2.5 MiB.
	backlogCost = 5 << 19
	// fieldCost and headCopies are for the head of a guest's answer, which the node and the router keep until its end.
	// requestCost covers the first freeHead bytes of that.
	fieldCost  = 400
	headCopies = 4
	freeHead   = 24 << 10
	// listCost is for one page of a list: what is read from the registry, its decoded form, and the answer.
	listCost = 24 << 20
	// strainedShare is what any one caller may hold while the node is short of memory.
	strainedShare = 1 << 20
	// minBudget is large enough to let a token that is not an admin's send the largest body.
	minBudget = 2*maxBody + 32<<20
	// adminWeight is the weight of an admin's share. Any other has the weight 1.
	adminWeight = 15
)

// budget bounds the memory of the requests in progress. A caller may hold only as much as is left for the others: so
// one alone gets half, two get a third each, and a new caller always finds room.
type budget struct {
	size int64
	// strained, if set, reports whether the node is short of memory, whatever the budget has counted.
	strained func() bool
	// spareList is held by the one list at a time that may run though its share has no room for listCost.
	spareList chan struct{}

	mu    sync.Mutex
	total int64
	// held has the bytes that each caller holds, and total has their sum. Both are guarded by mu.
	held map[string]int64
	// listLine has the lists that wait for spareList, in order, and at most one of each caller's. It is guarded by mu.
	listLine []*share
}

func newBudget(size int64) *budget {
	return &budget{size: max(size, minBudget), held: map[string]int64{}, spareList: make(chan struct{}, 1)}
}

func (b *budget) used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}

// share is one request's part of the budget.
type share struct {
	budget *budget
	// caller names the account that pays. All the requests of one token use the same, and so do those of one tenant's tokens.
	caller string
	// weight is how many times the free memory the caller may hold.
	weight int64
	bytes  int64 // It is guarded by budget.mu.
	ended  bool  // It is guarded by budget.mu.
}

// callerOf names a token's account. Tokens that were minted from an issued one count as that one. Otherwise a caller could
// get more memory by minting tokens.
func callerOf(g token.Grant) string { return cmp.Or(g.Payer, g.ID(), "/"+g.Name) }

// open returns an empty share.
func (b *budget) open(g token.Grant) *share {
	s := &share{budget: b, caller: cmp.Or(g.TenantID, callerOf(g)), weight: 1}
	if g.Admin() {
		s.weight = adminWeight
	}
	return s
}

// cost is what a request takes before its body. For a token that is not an admin's it is raised if need be, so that the
// token runs out of its share before the node runs out of file descriptors.
func (s *share) cost(r *http.Request) int64 {
	cost := requestCost + 3*int64(headSize(r))
	if s.weight == 1 {
		return max(cost, s.budget.size/listener.DescriptorBudget())
	}
	return cost
}

// take adds n bytes to the share, or returns actor.Overloaded.
func (s *share) take(n int64) error { return s.takeWithin(n, 1) }

// takeWithin is take for a caller whose weight has been divided by part, so that room is left for its other requests.
func (s *share) takeWithin(n, part int64) error {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	freeAfter := b.size - b.total - n
	if s.ended || (b.held[s.caller]+n)*part > s.weight*freeAfter {
		return actor.Errorf(actor.Overloaded,
			"this router holds too many requests, or too large ones, for this token: try again, or use another router")
	}
	s.bytes += n
	b.held[s.caller] += n
	b.total += n
	return nil
}

// end gives back all that the share holds.
func (s *share) end() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held[s.caller] -= s.bytes
	b.total -= s.bytes
	if b.held[s.caller] == 0 {
		delete(b.held, s.caller)
	}
	s.bytes = 0
	s.ended = true
}

// checkStrain refuses a new request of a caller that holds much already, while the node is short of memory.
func (s *share) checkStrain() error {
	b := s.budget
	if b.strained == nil || !b.strained() {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held[s.caller] < strainedShare {
		return nil
	}
	return actor.Errorf(actor.Overloaded,
		"this router is short of memory: try again when this token has fewer requests, or use another router")
}

// backlogCharge charges a token for each write that waits for its client. An admin's answers leave a part of its share
// for new requests, since one such token often serves many users.
func (b *budget) backlogCharge(g token.Grant) listener.WriteCharge {
	return func() (func(), error) {
		s := b.open(g)
		if g.Admin() {
			return s.end, s.takeWithin(backlogCost, 2)
		}
		return s.end, s.take(backlogCost)
	}
}

type shareKey struct{}

// chargeHead charges a request for a large head of its answer.
func chargeHead(r *http.Request, h http.Header) error {
	cost := int64(-freeHead)
	for name, values := range h {
		for _, value := range values {
			cost += fieldCost + headCopies*int64(len(name)+len(value))
		}
	}
	s, admitted := r.Context().Value(shareKey{}).(*share)
	if cost <= 0 || !admitted || s.take(cost) == nil {
		return nil
	}
	// The error must not be Overloaded, which promises that nothing was done.
	return actor.Errorf(actor.Unconfirmed, "the request was delivered, but this router has no room for the large headers of its "+
		"answer: this token has too many requests in progress")
}

// charge adds n bytes to the share of the admitted request that ctx belongs to.
func charge(ctx context.Context, n int64) error { return ctx.Value(shareKey{}).(*share).take(n) }

// chargeList charges an admitted request for a page of a list. It waits for room, since lists are soon done.
// Long requests can leave less than a list takes for hours, so it may take the spare place instead.
func chargeList(r *http.Request) error {
	const patience = 5 * time.Second
	s := r.Context().Value(shareKey{}).(*share)
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	defer s.leaveListLine()
	for {
		err := s.takeWithin(listCost, 2)
		if err == nil {
			return nil
		}
		var place chan<- struct{}
		if s.joinListLine() {
			place = s.budget.spareList
		}
		select {
		case place <- struct{}{}:
			// A client that reads slowly does not keep the place. It is charged for its backlog.
			held, cancel := context.WithTimeout(r.Context(), time.Second)
			context.AfterFunc(held, func() {
				cancel()
				<-s.budget.spareList
			})
			return nil
		case <-ctx.Done():
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// joinListLine puts a list in line for the spare place, unless its caller has one there. It reports whether this list is the first.
// So a flood of one caller's lists delays each other caller by one list.
func (s *share) joinListLine() (first bool) {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.ContainsFunc(b.listLine, func(other *share) bool { return other.caller == s.caller }) {
		b.listLine = append(b.listLine, s)
	}
	return b.listLine[0] == s
}

func (s *share) leaveListLine() {
	b := s.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.listLine = slices.DeleteFunc(b.listLine, func(other *share) bool { return other == s })
}

// chargedBody is a body whose bytes are charged to a share as they are read.
type chargedBody struct {
	io.ReadCloser
	share *share
	// chargeable is how many more bytes may be charged. It starts at maxBody, since no handler keeps more.
	chargeable int64
	// err is the first error other than io.EOF.
	err error
}

func (c *chargedBody) Read(p []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.ReadCloser.Read(p)
	if due := min(int64(n), c.chargeable); due > 0 {
		c.chargeable -= due
		err = cmp.Or(c.share.take(due), err)
	}
	if err != io.EOF {
		c.err = err
	}
	return n, err
}

// Charge implements httpx.Charger.
func (c *chargedBody) Charge(n int64) error {
	if c.err == nil {
		c.err = c.share.take(n)
	}
	return c.err
}

// markStreamed says that the handler keeps none of the body, so that none is charged.
func markStreamed(r *http.Request) {
	if c, ok := r.Body.(*chargedBody); ok {
		c.chargeable = 0
	}
}

// bodyError returns why the body could not be read, if it could not.
func bodyError(r *http.Request) error {
	if c, ok := r.Body.(*chargedBody); ok && actor.CodeOf(c.err) != "" {
		return c.err
	}
	return nil
}

// asList has a handler run once there is room for a page of a list.
func asList(h func(http.ResponseWriter, *http.Request) error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := chargeList(r); err != nil {
			return err
		}
		return h(w, r)
	}
}
