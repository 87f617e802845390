package node

import (
	"context"
	"errors"
	"time"
)

// An answer waits for the registry, which may have lost its quorum for hours. These times bound that wait, and are judgements.
const (
	// After an answer has waited for askRegistryAfter, the node finds out whether the registry is what it waits for.
	askRegistryAfter = 30 * time.Second
	// registrySilence is how long the registry must then be silent.
	registrySilence = 30 * time.Second
)

var errNoRegistry = errors.New("the registry has not answered for a minute")

// watchRegistry ends the exchange if the registry falls silent before stop is called. The incarnation goes on, and keeps the answer.
func (x *exchange) watchRegistry() (stop func()) {
	ctx, cancel := context.WithCancel(x.lifetime)
	timer := time.AfterFunc(askRegistryAfter, func() {
		for x.registryAnswers(ctx) {
			select {
			case <-time.After(askRegistryAfter):
			case <-ctx.Done():
			}
		}
		if ctx.Err() == nil {
			x.cancel(errNoRegistry)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// registryAnswers reports whether the registry confirms the incarnation within registrySilence, and before ctx ends.
func (x *exchange) registryAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, registrySilence)
	defer cancel()
	return x.inc.confirm(ctx) == nil
}
