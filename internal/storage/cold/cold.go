// Package cold joins the cold tier's bucket to the store, so that whoever reads a checkpoint need not know where its packs are.
//
// A pack's name says whether it is cold, and the registry says where the bucket is. A cluster that was restored from a backup
// has its cold packs in the store, so the store is asked for any that the bucket lacks. docs/cold-tier.md describes the tier.
package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// marker is the empty object that is put in the cluster's folder before any pack, and is never deleted. A bucket that lacks it
// is the wrong one, or is confused, so its "not found" says nothing of the data. Its number is the first format that had a cold tier.
var marker = store.Object{Kind: store.KindFormat, Number: 6}

var (
	errReadOnly = errors.New("only a node that has --cold-store changes the cold tier")
	errNoFolder = errors.New("it lacks this cluster's folder: check --cold-store, and the bucket's service")
)

// Locator says where the cold tier is. The registry does.
type Locator interface {
	ColdPlace(ctx context.Context) (actor.ColdPlace, error)
}

// Store is a store.Counter for the packs of both tiers. It is safe for concurrent use.
type Store struct {
	// URL, if it is set before the first call, takes the place of the locator's. Without it, the bucket is only read.
	URL string
	// Ledger and Home must be set if URL is. They settle whether this node may delete, as claim.go describes.
	Ledger Ledger
	Home   uint64
	// FormerHome, if it is set, is the number under which an older release may have had this node admitted.
	FormerHome uint64

	hot     store.Counter
	locator Locator
	opened  atomic.Pointer[folder]
}

// A folder is zero if the cluster has no cold tier.
type folder struct {
	place              actor.ColdPlace
	bucket, tombstones *store.S3
}

// Tiered returns hot, together with its cold tier. It does no I/O, and calls for hot packs never wait for the locator or the bucket.
func Tiered(hot store.Counter, locator Locator) *Store { return &Store{hot: hot, locator: locator} }

// Bucket returns the cluster's folder in the bucket, or nil if the cluster has no cold tier.
func (s *Store) Bucket(ctx context.Context) (*store.S3, error) {
	f, err := s.open(ctx)
	return f.bucket, err
}

func (s *Store) open(ctx context.Context) (folder, error) {
	if f := s.opened.Load(); f != nil {
		return *f, nil
	}
	place, err := s.locator.ColdPlace(ctx)
	if err != nil || place.URL == "" {
		return folder{}, err
	}
	bucket, err := store.NewS3Folder(cmp.Or(s.URL, place.URL), place.Folder)
	if err != nil {
		return folder{}, err
	}
	if s.opened.CompareAndSwap(nil, &folder{place, bucket, bucket.Folder(tombstoneFolder)}) {
		slog.Info("the cold tier is a bucket", "endpoint", bucket.Endpoint())
	}
	return *s.opened.Load(), nil
}

// Prepare returns nil once the bucket at url has the cluster's folder. It makes the folder only if that has never been made anywhere.
func Prepare(ctx context.Context, url string, place actor.ColdPlace) error {
	bucket, err := store.NewS3Folder(url, place.Folder)
	if err == nil && place.URL == "" {
		err = store.PutObject(ctx, bucket, marker, nil)
	}
	if err != nil {
		return err
	}
	return findMarker(ctx, bucket)
}

// Reach returns nil if the bucket answers, and has the cluster's folder.
func (s *Store) Reach(ctx context.Context) error {
	bucket, err := s.Bucket(ctx)
	if bucket == nil {
		return cmp.Or(err, errNoTier)
	}
	return findMarker(ctx, bucket)
}

// findMarker returns an error that wraps no other, so that it is taken neither for damage nor for a missing pack.
func findMarker(ctx context.Context, bucket *store.S3) error {
	_, err := store.ReadObject(ctx, bucket, marker, nil)
	if errors.Is(err, store.ErrNotFound) {
		return errNoFolder
	}
	if err != nil {
		return errors.New(err.Error())
	}
	return nil
}

const bucketLabel = "the cold tier's bucket"

// BlamesBucket reports whether an error tells of a call to the bucket. It reads the text, since the error may come from another node.
func BlamesBucket(err error) bool { return strings.Contains(err.Error(), bucketLabel) }

func inBucket(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", bucketLabel, err)
}

// bucketOf returns the bucket in which a pack belongs, or nil if it belongs in the hot store.
func (s *Store) bucketOf(ctx context.Context, id actor.PackID) (*store.S3, error) {
	if !id.IsCold() {
		return nil, nil
	}
	f, err := s.open(ctx)
	if !f.place.Takes(id) {
		return nil, err
	}
	return f.bucket, err
}

// Put implements store.Store. A cold pack will be the only copy, so Put reads all of it back.
func (s *Store) Put(ctx context.Context, id actor.PackID, data []byte) error {
	bucket, err := s.bucketOf(ctx, id)
	switch {
	case err != nil:
		return err
	case bucket == nil:
		return s.hot.Put(ctx, id, data)
	case s.URL == "":
		return errReadOnly
	}
	if err := bucket.Put(ctx, id, data); err != nil {
		return inBucket(err)
	}
	stored, err := bucket.Read(ctx, id, 0, len(data), nil)
	if err == nil && !bytes.Equal(stored, data) {
		err = fmt.Errorf("pack %s does not read back as it was put", id)
	}
	if err == nil {
		err = findMarker(ctx, bucket)
	}
	return inBucket(err)
}

// Read implements store.Store.
func (s *Store) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	bucket, err := s.bucketOf(ctx, id)
	if err != nil {
		return nil, err
	}
	if bucket != nil {
		data, err := bucket.Read(ctx, id, off, n, check)
		if !errors.Is(err, store.ErrNotFound) {
			return data, inBucket(err)
		}
		if err := findMarker(ctx, bucket); err != nil {
			return nil, inBucket(err)
		}
	}
	return s.hot.Read(ctx, id, off, n, check)
}

// Copies implements store.Counter. The bucket's service is trusted with its durability, so a good pack there has all its copies.
func (s *Store) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	bucket, err := s.bucketOf(ctx, id)
	if err != nil {
		return 0, err
	}
	if bucket != nil {
		n, err := bucket.Copies(ctx, id, check)
		if n > 0 || err != nil {
			return n * actor.Copies, inBucket(err)
		}
		if err := findMarker(ctx, bucket); err != nil {
			return 0, inBucket(err)
		}
	}
	return s.hot.Copies(ctx, id, check)
}

// Delete implements store.Store. It only buries a pack that is in the bucket, as sweep.go describes.
func (s *Store) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	bucket, err := s.bucketOf(ctx, id)
	if err != nil {
		return false, err
	}
	if bucket != nil {
		if s.URL == "" {
			return false, errReadOnly
		}
		if found, err = s.bury(ctx, *s.opened.Load(), id); found || err != nil {
			return found, inBucket(err)
		}
		if err := findMarker(ctx, bucket); err != nil {
			return false, inBucket(err)
		}
	}
	return s.hot.Delete(ctx, id)
}
