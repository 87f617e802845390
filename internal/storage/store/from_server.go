package store

import "context"

type fromServerKey struct{}

// FromServer returns a context in which a server must answer each read, even if the server's files are on this machine.
func FromServer(ctx context.Context) context.Context {
	return context.WithValue(ctx, fromServerKey{}, true)
}

// IsFromServer reports whether ctx comes from FromServer.
func IsFromServer(ctx context.Context) bool { return ctx.Value(fromServerKey{}) != nil }
