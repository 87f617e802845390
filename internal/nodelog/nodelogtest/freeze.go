package nodelogtest

import (
	"net"
	"sync"
)

// Freeze keeps the keeper from hearing anything until Thaw. Its connections stay open.
func (k *Keeper) Freeze() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.thawed == nil {
		k.thawed = make(chan struct{})
	}
}

// Thaw undoes Freeze.
func (k *Keeper) Thaw() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.thawed != nil {
		close(k.thawed)
		k.thawed = nil
	}
}

type freezingListener struct {
	net.Listener
	keeper *Keeper
}

func (l freezingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &freezingConn{Conn: conn, keeper: l.keeper, closed: make(chan struct{})}, nil
}

type freezingConn struct {
	net.Conn
	keeper  *Keeper
	closing sync.Once
	closed  chan struct{}
}

func (c *freezingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.keeper.mu.Lock()
	thawed := c.keeper.thawed
	c.keeper.mu.Unlock()
	if thawed != nil {
		select {
		case <-thawed:
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (c *freezingConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
