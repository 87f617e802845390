package kv

import "google.golang.org/grpc"

// These calls are for the tests of what is built on a Client. The product makes none of them.

// Intercept replaces the connections with one to the first seed, whose calls pass through i.
func (p *Pool) Intercept(i grpc.UnaryClientInterceptor) error {
	conn, err := p.dial(p.seeds[0], grpc.WithUnaryInterceptor(i))
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		c.Close()
	}
	p.conns = []*grpc.ClientConn{conn}
	return nil
}

// LoseTouch does what a long silence would, without the wait.
func (r *Client) LoseTouch() {
	c := &r.pool.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	c.losses++
	c.wakeLocked()
}

// UnrecordedWrites returns the writes that the client would look for after losing touch. They can only be compared.
func (r *Client) UnrecordedWrites() any { return r.pool.unrecorded.all() }
