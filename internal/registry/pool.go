package registry

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

	"github.com/torpor-dev/torpor/internal/registry/seen"
	"github.com/torpor-dev/torpor/internal/trust"
)

const (
	// hedgeAfter is how long a call waits before it also tries the next member.
	hedgeAfter = 150 * time.Millisecond
	// When answers are slow, it waits twice as long as they take, up to this. Or else
	// each call would be sent many times, and a registry that had once fallen behind would stay so.
	maxHedgeAfter = 2 * time.Second
	// A member that has a call is sent it again after this long. That is seldom needed: it
	// fails the calls that it may have forwarded to a frozen leader, as soon as there is a new one.
	repeatAfter = 2 * time.Second

	attemptTimeout = 5 * time.Second
	retryAfter     = 25 * time.Millisecond
)

var errClosed = errors.New("the registry client is closed")

// pool has one connection to each member. etcd's own client shares calls out
// evenly, and so keeps sending a third of them to a frozen member.
type pool struct {
	seeds []string
	keys  *trust.Keys
	file  string // remembers the members; may be empty

	witness *witness

	mu sync.Mutex
	// conns is replaced, never changed. Its first member gave the latest answer. It is empty once closed.
	conns []*grpc.ClientConn
	heard map[*grpc.ClientConn]time.Time // when each last gave an answer, which takes a quorum
	took  time.Duration                  // the slowest of the last few answers
}

func newPool(seeds []string, keys *trust.Keys, dir string, w *witness) (*pool, error) {
	p := &pool{seeds: seeds, keys: keys, witness: w, heard: map[*grpc.ClientConn]time.Time{}}
	var known []byte
	if dir != "" {
		p.file = filepath.Join(dir, "registry-members")
		known, _ = os.ReadFile(p.file) // only a hint
	}
	for _, addr := range seeds {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("give the registry as HOST:PORT: %w", err)
		}
	}
	if p.setLocked(strings.Fields(string(known))); len(p.conns) == 0 {
		return nil, errors.New("give the HOST:PORT of a registry member")
	}
	return p, nil
}

const scheme = "passthrough:///"

func (p *pool) dial(addr string, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	// TCP backs off for as long as a partition has lasted. A new connection is quicker.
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
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
			MinConnectTimeout: attemptTimeout,
		}),
		grpc.WithIdleTimeout(0),
		// With windows that adapt, gRPC follows nearly every message with a ping.
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))...)
}

// Addrs returns the HOST:PORT of each member that this client knows.
func (r *Registry) Addrs() (addrs []string) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	for _, c := range r.pool.conns {
		addrs = append(addrs, strings.TrimPrefix(c.Target(), scheme))
	}
	return addrs
}

// setLocked connects to the seeds and addrs, and to no others. It reports whether any is new.
func (p *pool) setLocked(addrs []string) (added bool) {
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
			conns, added = append(conns, c), true
		}
	}
	p.conns = conns
	return added
}

// learn asks who the members are, and reports whether it now knows them all.
func (p *pool) learn(ctx context.Context) bool {
	resp, err := call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(c).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	if err != nil {
		return false
	}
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
		_ = os.WriteFile(p.file, []byte(strings.Join(addrs, "\n")+"\n"), 0o600) // only a hint
	}
	return len(addrs) >= len(resp.Members)
}

func (p *pool) keepLearning(ctx context.Context, complete bool) {
	for {
		wait := 10 * time.Second
		if !complete {
			wait = 200 * time.Millisecond
		}
		if !sleep(ctx, wait) {
			return
		}
		complete = p.learn(ctx)
	}
}

func (p *pool) members() []*grpc.ClientConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conns
}

func (p *pool) hear(c *grpc.ClientConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard[c] = time.Now()
}

// silence returns how long it is since c answered.
func (p *pool) silence(c *grpc.ClientConn) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.heard[c])
}

// pace returns how long an answer may take without being late.
func (p *pool) pace() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(hedgeAfter, 2*p.took)
}

// prefer notes that c was the first to answer a call.
func (p *pool) prefer(c *grpc.ClientConn, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard[c], p.took = time.Now(), min(max(took, p.took/2), maxHedgeAfter/2)
	if i := slices.Index(p.conns, c); i > 0 {
		p.conns = slices.Concat(p.conns[i:], p.conns[:i])
	}
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		c.Close()
	}
	p.conns = nil
}

func (p *pool) txn(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	return call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.TxnResponse, error) {
		var trailer metadata.MD
		before := p.witness.furthest()
		resp, err := pb.NewKVClient(c).Txn(ctx, t, grpc.Trailer(&trailer))
		if err == nil && len(t.Success) > 0 { // a member that is behind may answer an empty one by itself
			err = p.witness.hear(before, seen.In(trailer))
		}
		return resp, err
	})
}

// call runs fn on one member after another, without waiting for slow ones, and returns the first answer.
func call[T any](ctx context.Context, p *pool, fn func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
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
		value, err := fn(metadata.AppendToOutgoingContext(try, seen.Key, p.witness.furthest().String()), c)
		select {
		case answers <- answer{c, value, err, time.Since(sent)}:
		case <-ctx.Done():
		}
	}

	var conns []*grpc.ClientConn // still to try in this round
	last := errors.New("no member has answered")
	asked := map[*grpc.ClientConn]time.Time{} // of those that have not failed
	for retry := retryAfter; ; conns = conns[1:] {
		if len(conns) == 0 {
			if conns = p.members(); len(conns) == 0 {
				return none, errClosed
			}
		}
		if c := conns[0]; time.Since(asked[c]) >= repeatAfter {
			asked[c] = time.Now()
			go attempt(c)
		}
		for next := time.After(p.pace()); next != nil; {
			select {
			case <-next:
				next = nil
			case <-ctx.Done():
				return none, fmt.Errorf("%w (registry: %v)", ctx.Err(), last)
			case a := <-answers:
				if a.err == ErrWentBack || errors.Is(a.err, rpctypes.ErrGRPCCompacted) {
					return none, a.err
				}
				switch status.Code(a.err) {
				case codes.OK:
					p.prefer(a.from, a.took)
					return a.value, nil
				case codes.InvalidArgument:
					return none, a.err
				case codes.DeadlineExceeded, codes.Canceled:
				default:
					delete(asked, a.from)
					last, next = a.err, time.After(retry)
					if errors.Is(a.err, rpctypes.ErrGRPCLeaderChanged) { // it is in touch, so it is next
						conns = slices.Concat(conns[:1], []*grpc.ClientConn{a.from}, conns[1:])
					} else if status.Code(a.err) == codes.ResourceExhausted { // it is far behind
						retry = min(2*retry, maxHedgeAfter)
					}
				}
			}
		}
	}
}
