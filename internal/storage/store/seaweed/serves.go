package seaweed

import (
	"context"
	"errors"
	"slices"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// Serves returns nil if the server at addr could be given any pack.
func Serves(ctx context.Context, addr string, keys *trust.Keys) error {
	_, err := Examine(ctx, addr, keys)
	return err
}

// Examine is like Serves, and also returns the server's status.
func Examine(ctx context.Context, addr string, keys *trust.Keys) (Status, error) {
	c, err := NewClient(addr, keys)
	if err != nil {
		return Status{}, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	if err == nil && !status.AllOpen() {
		return status, errors.New("some of its volumes are not open")
	}
	return status, err
}

// AllOpen reports whether every volume is in service.
func (s Status) AllOpen() bool {
	return !slices.ContainsFunc(s.Volumes, func(v Volume) bool { return !v.Open() })
}
