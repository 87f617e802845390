package store

import "context"

type servedKey struct{}

// FromServer marks reads that a server must answer, even if its files are within reach.
func FromServer(ctx context.Context) context.Context {
	return context.WithValue(ctx, servedKey{}, true)
}

// IsFromServer reports whether ctx comes from FromServer.
func IsFromServer(ctx context.Context) bool { return ctx.Value(servedKey{}) != nil }
