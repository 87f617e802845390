package store

import (
	"context"
	"fmt"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/torpor-dev/torpor/internal/actor"
)

// isOutOfSpace reports whether a service has refused a put for want of space. S3 has no error for that, so these are
// HTTP's status, and the codes that Ceph and MinIO give for a quota.
func isOutOfSpace(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.StatusCode == http.StatusInsufficientStorage ||
		refusal.Code == "QuotaExceeded" || refusal.Code == "XMinioAdminBucketQuotaExceeded"
}

// orBucketFull returns the error of a put for which there is no room, if the service's error says that. Otherwise it returns err.
func orBucketFull(err error) error {
	if !isOutOfSpace(err) {
		return err
	}
	err = fmt.Errorf("the store is full: its bucket has no space (%w): delete actors, or give it more", err)
	return &actor.StoreError{Cause: actor.StoreFull, Err: err}
}

// TendBallast implements Ballasted.
func (s *S3) TendBallast(ctx context.Context) (hasRoom bool) {
	return !s.TakesSaves || s.ballast.tend(ctx, s)
}

func (s *S3) pieceKey(name string) string { return s.prefix + ballastFolder + "/" + name }

func (s *S3) listPieces(ctx context.Context) (names []string, _ error) {
	err := s.list(ctx, s.pieceKey(""), func(name string, _ int64) error {
		names = append(names, name)
		return nil
	})
	return names, err
}

func (s *S3) takePiece(ctx context.Context, name string) error {
	_, err := s.putIfAbsent(ctx, s.pieceKey(name), pieceContent())
	return orBucketFull(err)
}

func (s *S3) dropPiece(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.client.RemoveObject(ctx, s.bucket, s.pieceKey(name), minio.RemoveObjectOptions{})
}
