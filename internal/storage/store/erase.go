package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Package datakey needs these methods of a folder and of a bucket.

// HasPacks reports whether the folder holds any part of a checkpoint.
func (f *Folder) HasPacks(ctx context.Context) (bool, error) { return hasPacks(ctx, f) }

// HasPacks reports whether the bucket holds any part of a checkpoint.
func (s *S3) HasPacks(ctx context.Context) (bool, error) { return hasPacks(ctx, s) }

func hasPacks(ctx context.Context, st Scanner) (bool, error) {
	found := errors.New("found a pack")
	err := st.Scan(ctx, func(actor.PackID) error { return found })
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}

// EraseObjects deletes the chosen objects, so that a power cut does not bring them back.
func (f *Folder) EraseObjects(ctx context.Context, chosen func(Object) bool) error {
	if err := deleteObjects(ctx, f, chosen); err != nil {
		return err
	}
	return f.root.syncDir(objectFolder)
}

// EraseObjects deletes the chosen objects. A bucket that keeps old versions still has those.
func (s *S3) EraseObjects(ctx context.Context, chosen func(Object) bool) error {
	if err := deleteObjects(ctx, s, chosen); err != nil {
		return err
	}
	// The answer to a deletion has no body, so only a listing shows that it was the service's.
	left, err := s.Objects(ctx)
	if slices.ContainsFunc(left, chosen) {
		return fmt.Errorf("%w: an object is still listed after its deletion", errCannotTell)
	}
	return err
}

func deleteObjects(ctx context.Context, st ObjectStore, chosen func(Object) bool) error {
	objects, err := st.Objects(ctx)
	if err != nil {
		return err
	}
	for _, o := range objects {
		if !chosen(o) {
			continue
		}
		if err := DeleteObject(ctx, st, o); err != nil {
			return err
		}
	}
	return nil
}
