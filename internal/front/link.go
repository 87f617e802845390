package front

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// longestIdle is how long a link may be unused, and be used again. It is well under the time after which a router closes one.
const longestIdle = time.Minute

// link is a connection to a cell, which carries the calls of one client's connection, one after another.
// It is not from an http.Transport's pool, since that would send a GET again if the connection broke, and a guest could get it twice.
type link struct {
	*http.ClientConn
	router *router
	socket *net.TCPConn
	used   time.Time
}

// links has those of one client's connection.
type links struct {
	mu     sync.Mutex
	byCell map[*cell]*link
}

type linksKey struct{}

// withLinks is given the context of a client's connection, and closes that connection's links when it ends.
func withLinks(ctx context.Context) context.Context {
	own := &links{byCell: map[*cell]*link{}}
	context.AfterFunc(ctx, func() {
		own.mu.Lock()
		defer own.mu.Unlock()
		for _, l := range own.byCell {
			l.Close()
		}
	})
	return context.WithValue(ctx, linksKey{}, own)
}

// linkTo returns a link that is ready for a call. ctx must come from that of a client's connection.
func linkTo(ctx context.Context, c *cell) (*link, error) {
	own := ctx.Value(linksKey{}).(*links)
	own.mu.Lock()
	defer own.mu.Unlock()
	if l := own.byCell[c]; l != nil {
		if l.Available() > 0 && l.router.health.Load() == ready && time.Since(l.used) < longestIdle {
			l.used = time.Now()
			return l, nil
		}
		l.Close()
	}
	for {
		r, err := c.pick(ctx)
		if err != nil {
			return nil, err
		}
		if l, err := r.connect(ctx); err == nil {
			own.byCell[c] = l
			return l, nil
		}
		if wait.Sleep(ctx, retryEvery/4) != nil {
			return nil, c.errUnreachable()
		}
	}
}

type dialedKey struct{}

func (r *router) connect(ctx context.Context) (_ *link, err error) {
	l := &link{router: r, used: time.Now()}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, dialedKey{}, l), r.timeout)
	defer cancel()
	port := cmp.Or(r.url.Port(), map[string]string{"http": "80", "https": "443"}[r.url.Scheme])
	l.ClientConn, err = r.transport().NewClientConn(ctx, r.url.Scheme, net.JoinHostPort(r.url.Hostname(), port))
	return l, err
}

// dial is the DialContext of a router's transport. It tells a link of its socket.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if l, ok := ctx.Value(dialedKey{}).(*link); ok && err == nil {
		l.socket = conn.(*net.TCPConn)
		_ = l.socket.SetReadBuffer(unreadFromCell) // This fails only if the socket is closed.
	}
	return conn, err
}

// resetOnClose says whether any close of the link is a reset, even the one that follows the death of this process.
func (l *link) resetOnClose(on bool) {
	seconds := -1
	if on {
		seconds = 0
	}
	_ = l.socket.SetLinger(seconds) // This fails only if the socket is closed.
}
