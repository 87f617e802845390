package storecheck

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A node puts its builds in the first seconds after its start, which a check that follows an upgrade must allow for.
const (
	buildPatience = 10 * time.Second
	buildPause    = 250 * time.Millisecond
)

// CountObject returns how many good copies an object has.
type CountObject = func(context.Context, store.Object) (int, error)

// Builds returns a finding for each of some sandbox builds. Fewer than want copies of any part is a problem.
func Builds(ctx context.Context, shelf builds.Shelf, names []string, want int, count CountObject) (findings []Finding) {
	giveUpAt := time.Now().Add(buildPatience)
	for _, name := range names {
		found, err := shelf.Find(ctx, name)
		for errors.Is(err, builds.ErrNotStored) && time.Now().Before(giveUpAt) && wait.Sleep(ctx, buildPause) == nil {
			found, err = shelf.Find(ctx, name)
		}
		f := Finding{Kind: "build", Name: name}
		for _, listing := range found {
			copies, countErr := leastCopies(ctx, listing.Objects(), count)
			f.Copies = max(f.Copies, copies)
			err = errors.Join(err, countErr)
		}
		switch {
		case errors.Is(err, builds.ErrNotStored):
			f.Problem = "actors need this sandbox build, and the store lacks it: restart a node that has it in bin/sandbox"
		case f.Copies < want:
			f.Problem = errors.Join(fmt.Errorf("a part of it has %d of %d good copies", f.Copies, want), err).Error()
		}
		findings = append(findings, f)
	}
	return findings
}

func leastCopies(ctx context.Context, objects []store.Object, count CountObject) (least int, failure error) {
	for i, o := range objects {
		n, err := count(ctx, o)
		if i == 0 || n < least {
			least, failure = n, err
		}
	}
	return least, failure
}
