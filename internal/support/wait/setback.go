package wait

import "context"

type setbackKey struct{}

// WithSetbacks returns a context whose work calls tell with each error after which it tries again. Calls may overlap.
func WithSetbacks(ctx context.Context, tell func(error)) context.Context {
	return context.WithValue(ctx, setbackKey{}, tell)
}

// Setback says why the work that ctx covers must try again. It does nothing unless ctx comes from WithSetbacks.
func Setback(ctx context.Context, err error) {
	if tell, ok := ctx.Value(setbackKey{}).(func(error)); ok {
		tell(err)
	}
}
