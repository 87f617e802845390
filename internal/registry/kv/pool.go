package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/rounds"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// hedgeAfter is how long a call waits before it also tries the next member. It is a judgement, as are the rest.
	hedgeAfter = 150 * time.Millisecond
	// When answers are slow, a call waits twice as long as they take, up to maxHedgeAfter. Otherwise
	// each call would be sent many times, and a registry that had once fallen behind would stay behind.
	maxHedgeAfter = 2 * time.Second
	// repeatAfter is how long a call waits before it is sent to the same member again. That is seldom needed, because
	// as soon as there is a new leader, a member fails the calls that it may have forwarded to a frozen one.
	repeatAfter = 2 * time.Second
	// attemptTimeout bounds one attempt at one member.
	attemptTimeout = 5 * time.Second
	// RetryAfter is the pause after a failure.
	RetryAfter = 25 * time.Millisecond
)

var errClosed = errors.New("the registry client is closed")

// Pool has one connection to each member. etcd's own client shares calls out
// evenly, and so keeps sending a third of them to a frozen member.
type Pool struct {
	seeds []string // seeds are the addresses that the caller gave. They are never forgotten.
	keys  *trust.Keys
	file  string // file is the path where the members' addresses are remembered, or empty.

	witness    *witness
	pacer      rounds.Pacer
	contact    contact
	unrecorded unrecorded
	full       atomic.Bool // full is set if the latest answer said that the registry is full.

	listed atomic.Pointer[pb.MemberListResponse] // listed is the latest list of members.

	mu sync.Mutex
	// conns is replaced, never changed in place. It begins with the member that gave the latest answer. It is empty after close.
	conns []*grpc.ClientConn
	heard map[*grpc.ClientConn]time.Time // heard is when each member last gave an answer that took a quorum.
	took  time.Duration                  // took is about the time of the slowest of the last few answers.
}

func newPool(seeds []string, keys *trust.Keys, dir string, w *witness) (*Pool, error) {
	p := &Pool{seeds: seeds, keys: keys, witness: w, heard: map[*grpc.ClientConn]time.Time{}}
	var known []byte
	if dir != "" {
		p.file = filepath.Join(dir, "registry-members")
		known, _ = os.ReadFile(p.file) // The file is only a hint.
	}
	for _, addr := range seeds {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("give the registry as HOST:PORT: %w", err)
		}
	}
	p.setLocked(strings.Fields(string(known)))
	if len(p.conns) == 0 {
		return nil, errors.New("give the HOST:PORT of a registry member")
	}
	return p, nil
}

// NewBarePool is for a caller that needs no Client, because it outlives the registry's contents.
func NewBarePool(seeds []string, keys *trust.Keys) (*Pool, error) {
	return newPool(seeds, keys, "", new(witness))
}

// TLS returns the configuration with which the members are called.
func (p *Pool) TLS() *tls.Config { return p.keys.TLS() }

// Listed returns the members as the pool last heard of them.
func (p *Pool) Listed() []*pb.Member { return p.listed.Load().GetMembers() }

// NextRound is rounds.Pacer.Next, at the pace that the members ask for.
func (p *Pool) NextRound() <-chan struct{} { return p.pacer.Next() }

const scheme = "passthrough:///"

// dial returns a connection for the pool's own calls.
func (p *Pool) dial(addr string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	return p.dialNoting(addr, p.contact.dialed, more...)
}

// dialAside returns a connection that carries no transaction, and so says nothing of whether the pool is in touch.
func (p *Pool) dialAside(addr string) (*grpc.ClientConn, error) {
	return p.dialNoting(addr, func(string) {})
}

func (p *Pool) dialNoting(addr string, dialed func(addr string), more ...grpc.DialOption) (*grpc.ClientConn, error) {
	// After a partition, TCP backs off for as long as it lasted. A new connection is quicker, so a silent one is dropped after 2.5 s.
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
		Control: func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 2500) })
		},
	}
	if p.witness.readStore != nil {
		more = append(more, grpc.WithChainUnaryInterceptor(p.witness.intercept))
	}
	return grpc.NewClient(scheme+addr, append(more,
		grpc.WithTransportCredentials(credentials.NewTLS(p.keys.TLS())),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, "tcp", addr)
			if err == nil {
				dialed(addr)
			}
			return conn, err
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
			MinConnectTimeout: attemptTimeout,
		}),
		grpc.WithUserAgent(logmark.FormatAgent+strconv.Itoa(actor.Format)),
		grpc.WithIdleTimeout(0),
		// With windows that adapt, gRPC follows nearly every message with a ping.
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
}

// Addrs returns the HOST:PORT of each member that this client knows.
func (r *Client) Addrs() (addrs []string) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	for _, c := range r.pool.conns {
		addrs = append(addrs, strings.TrimPrefix(c.Target(), scheme))
	}
	return addrs
}

// setLocked connects to the seeds and addrs, and to no others. It reports whether any is new.
func (p *Pool) setLocked(addrs []string) (added bool) {
	addrs = slices.Concat(p.seeds, addrs)
	var conns []*grpc.ClientConn
	for _, c := range p.conns {
		if slices.Contains(addrs, strings.TrimPrefix(c.Target(), scheme)) {
			conns = append(conns, c)
		} else {
			c.Close()
			delete(p.heard, c)
		}
	}
	for _, addr := range addrs {
		if slices.ContainsFunc(conns, func(c *grpc.ClientConn) bool { return c.Target() == scheme+addr }) {
			continue
		}
		if c, err := p.dial(addr); err == nil {
			c.Connect()
			conns = append(conns, c)
			added = true
		}
	}
	p.conns = conns
	return added
}

// discover asks who the members are, and reports whether the pool now knows them all.
func (p *Pool) discover(ctx context.Context) bool {
	resp, err := Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(c).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	if err != nil {
		return false
	}
	p.listed.Store(resp)
	var addrs []string
	for _, m := range resp.Members {
		for _, url := range m.ClientURLs {
			addrs = append(addrs, strings.TrimPrefix(url, "https://"))
		}
	}
	p.mu.Lock()
	added := len(p.conns) > 0 && p.setLocked(addrs)
	p.mu.Unlock()
	if added && p.file != "" && os.MkdirAll(filepath.Dir(p.file), 0o700) == nil {
		_ = os.WriteFile(p.file, []byte(strings.Join(addrs, "\n")+"\n"), 0o600) // The file is only a hint.
	}
	return len(addrs) >= len(resp.Members)
}

// keepDiscovering repeats discover until ctx ends, and does so often while the pool's list is not complete.
func (p *Pool) keepDiscovering(ctx context.Context, complete bool) {
	for {
		pause := 10 * time.Second
		if !complete {
			pause = 200 * time.Millisecond
		}
		if wait.Sleep(ctx, pause) != nil {
			return
		}
		complete = p.discover(ctx)
	}
}

func (p *Pool) Members() []*grpc.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conns
}

// noteAnswer notes that c has just answered.
func (p *Pool) noteAnswer(c *grpc.ClientConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard[c] = time.Now()
}

// silence returns how long it is since c answered.
func (p *Pool) silence(c *grpc.ClientConn) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.heard[c])
}

// pace returns how long an answer may take without being late.
func (p *Pool) pace() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(hedgeAfter, 2*p.took)
}

// prefer notes that c was the first to answer a call, so that the next call tries it first.
func (p *Pool) prefer(c *grpc.ClientConn, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard[c] = time.Now()
	p.took = min(max(took, p.took/2), maxHedgeAfter/2)
	if i := slices.Index(p.conns, c); i > 0 {
		p.conns = slices.Concat(p.conns[i:], p.conns[:i])
	}
}

func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		c.Close()
	}
	p.conns = nil
}

// Txn runs a transaction at some member. The error is ErrWentBack if the answer shows that the registry's log has become shorter.
func (p *Pool) Txn(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	return Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.TxnResponse, error) {
		var trailer metadata.MD
		before := p.witness.furthest()
		answered := p.contact.sending()
		resp, err := pb.NewKVClient(c).Txn(ctx, t, grpc.Trailer(&trailer))
		if pause, wasRound := rounds.PauseIn(trailer); wasRound {
			p.pacer.Pause(pause)
		}
		if err == nil {
			p.full.Store(len(trailer[logmark.FullKey]) > 0)
		}
		if err == nil && len(t.Success) > 0 { // A member that is behind may answer an empty transaction by itself.
			p.unrecorded.note(trailer, t, resp)
			answered(strings.TrimPrefix(c.Target(), scheme))
			p.contact.heardFrom(processIn(trailer))
			err = p.witness.hear(before, logmark.In(trailer))
		}
		return resp, err
	})
}

// isFinal reports whether it is of no use to try again after err.
func isFinal(err error) bool {
	// gRPC gives a message that is too large the same code as etcd gives a member that is overloaded.
	if status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than max") {
		return true
	}
	return err == ErrWentBack || errors.Is(err, rpctypes.ErrGRPCCompacted) || status.Code(err) == codes.InvalidArgument
}

// Call runs fn on one member after another, and returns the first answer. It goes on to the next member when
// an attempt fails or is late, and leaves the late attempt running: that is hedging. It tries until ctx ends.
func Call[T any](ctx context.Context, p *Pool, fn func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	type answer struct {
		from  *grpc.ClientConn
		value T
		err   error
		took  time.Duration
	}
	var none T
	if err := ctx.Err(); err != nil {
		return none, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer)
	attempt := func(c *grpc.ClientConn) {
		try, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		sent := time.Now()
		value, err := fn(metadata.AppendToOutgoingContext(try, logmark.Key, p.witness.furthest().String()), c)
		select {
		case answers <- answer{c, value, err, time.Since(sent)}:
		case <-ctx.Done():
		}
	}

	var conns []*grpc.ClientConn              // conns has the members that are still to be tried in this round.
	asked := map[*grpc.ClientConn]time.Time{} // asked has the start of each member's attempt, unless that has failed.
	lastErr := errors.New("no member has answered")
	retry := RetryAfter
	for {
		if len(conns) == 0 {
			conns = p.Members()
		}
		if len(conns) == 0 {
			return none, errClosed
		}
		c := conns[0]
		conns = conns[1:]
		if time.Since(asked[c]) >= repeatAfter {
			asked[c] = time.Now()
			go attempt(c)
		}

		tryNext := time.After(p.pace())
		for waiting := true; waiting; {
			select {
			case <-tryNext:
				waiting = false
			case <-ctx.Done():
				return none, fmt.Errorf("%w (registry: %v)", ctx.Err(), lastErr)
			case a := <-answers:
				code := status.Code(a.err)
				if code == codes.OK {
					p.prefer(a.from, a.took)
					return a.value, nil
				}
				if isFinal(a.err) {
					return none, a.err
				}
				if code == codes.DeadlineExceeded || code == codes.Canceled {
					continue
				}
				delete(asked, a.from)
				lastErr = a.err
				tryNext = time.After(retry)
				if errors.Is(a.err, rpctypes.ErrGRPCLeaderChanged) {
					// That member is in touch with the new leader, so it is tried next.
					conns = slices.Concat([]*grpc.ClientConn{a.from}, conns)
				} else if code == codes.ResourceExhausted {
					// That member is far behind with its work, so the call backs off.
					retry = min(2*retry, maxHedgeAfter)
				}
			}
		}
	}
}
