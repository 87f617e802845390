package rig

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// Patience is the usual limit of a wait. It only catches a hang: no test passes or fails by being quick.
const Patience = 4 * time.Minute

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Equal fails the test, but lets it go on, if two values differ.
func Equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.2000s, want %.2000s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

// Context returns a context that ends after limit, or with the test.
func Context(t testing.TB, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// A Poller waits for something that the system does in its own time.
type Poller struct {
	Every time.Duration // Every is the pause between two tries.
	Limit time.Duration // Limit is how long it goes on trying.
}

// Until calls met until it returns true, and reports whether it did so within the limit.
func (p Poller) Until(met func() bool) bool {
	deadline := time.Now().Add(p.Limit)
	for !met() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(p.Every)
	}
	return true
}

// Eventually calls unmet until it returns nil. At the limit, it ends the test with the last error.
func (p Poller) Eventually(t testing.TB, unmet func() error) {
	t.Helper()
	var err error
	met := p.Until(func() bool {
		err = unmet()
		return err == nil
	})
	if !met {
		t.Fatalf("after %v: %v", p.Limit, err)
	}
}
