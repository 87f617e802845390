package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
)

// callTimeout ends a call in which the service has stalled, so that the caller can try again. A call to a store server has as long.
const callTimeout = time.Minute

// S3 is a Store that keeps each pack as one object, and trusts the service with its durability.
// It never replaces an object, provided that the service heeds If-None-Match.
type S3 struct {
	rivalry
	client         minio.Core
	bucket, prefix string
}

// NewS3 opens s3://BUCKET[/PREFIX][?endpoint=URL][&region=NAME]. The bucket must exist.
// Credentials come from where the AWS tools find them: the environment, ~/.aws or the machine's role.
func NewS3(ctx context.Context, where string) (*S3, error) {
	u, err := url.Parse(where)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return nil, fmt.Errorf("%q is no store: give a folder, or s3://BUCKET[/PREFIX][?endpoint=URL]", where)
	}
	endpointURL := cmp.Or(u.Query().Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(endpointURL)
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("the endpoint of %s must be a URL, such as https://HOST:PORT", where)
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Secure: endpoint.Scheme != "http",
		Region: cmp.Or(u.Query().Get("region"), os.Getenv("AWS_REGION")),
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{},
		}),
		MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", where, err)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	exists, err := client.BucketExists(ctx, u.Host)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", where, err)
	}
	if !exists {
		return nil, fmt.Errorf("the bucket %s does not exist: make it first", u.Host)
	}
	s := &S3{client: *client, bucket: u.Host, prefix: strings.Trim(u.Path, "/")}
	if s.prefix != "" {
		s.prefix += "/"
	}
	return s, nil
}

// Close implements Scanner.
func (s *S3) Close() error { return nil }

func (s *S3) key(id actor.PackID) string {
	if IsObject(id) {
		return s.prefix + objectFolder + "/" + Name(id)
	}
	return s.prefix + Name(id)
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, id actor.PackID, data []byte) error {
	if err := s.Contested(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data = bytes.Clone(data) // Package net/http may still read the body after Put has returned.
	opts := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	opts.SetMatchETagExcept("*")
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.key(id), bytes.NewReader(data), int64(len(data)), opts)
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		err = s.compare(ctx, s, id, data)
	}
	if isOutOfSpace(err) {
		err = fmt.Errorf("the store is full: its bucket has no space (%w): delete actors, or give it more", err)
		return &actor.StoreError{Cause: actor.StoreFull, Err: err}
	}
	if err != nil {
		return fmt.Errorf("put pack %s: %w", id, err)
	}
	return nil
}

// isOutOfSpace reports whether a service has refused a put for want of space. S3 has no error for that, so these are
// HTTP's status, and the codes that Ceph and MinIO give for a quota.
func isOutOfSpace(err error) bool {
	refusal := minio.ToErrorResponse(err)
	return refusal.StatusCode == http.StatusInsufficientStorage ||
		refusal.Code == "QuotaExceeded" || refusal.Code == "XMinioAdminBucketQuotaExceeded"
}

// Read implements Store.
func (s *S3) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := s.get(ctx, id, off, n)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, ErrNotFound
	case code == minio.InvalidRange, errors.Is(err, ErrShort):
		return nil, Damaged(id, ErrShort)
	case err != nil:
		return nil, fmt.Errorf("read pack %s: %w", id, err)
	}
	return checked(id, data, check)
}

func (s *S3) get(ctx context.Context, id actor.PackID, off, n int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var opts minio.GetObjectOptions
	if n >= 0 {
		opts.Set("Range", fmt.Sprintf("bytes=%d-%d", off, off+max(n, 1)-1))
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, s.key(id), opts)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if n < 0 {
		return io.ReadAll(body)
	}
	if info.Size < int64(n) {
		return nil, ErrShort
	}
	data := make([]byte, n)
	_, err = io.ReadFull(body, data)
	return data, err
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	if err := s.Contested(); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// S3 answers a deletion in the same way whether or not the object existed, so Delete asks first.
	_, err = s.client.StatObject(ctx, s.bucket, s.key(id), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return false, nil
	}
	if err == nil {
		err = s.client.RemoveObject(ctx, s.bucket, s.key(id), minio.RemoveObjectOptions{})
	}
	if err != nil {
		return false, fmt.Errorf("delete pack %s: %w", id, err)
	}
	return true, nil
}

// Copies implements Counter.
func (s *S3) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	return countOne(s.Read(ctx, id, 0, -1, check))
}

// Scan implements Scanner.
func (s *S3) Scan(ctx context.Context, fn func(actor.PackID) error) error {
	return s.list(ctx, s.prefix, func(name string) error {
		if id, ok := ParseName(name); ok {
			return fn(id)
		}
		return nil
	})
}

// Objects implements ObjectStore.
func (s *S3) Objects(ctx context.Context) ([]Object, error) {
	var names []string
	err := s.list(ctx, s.prefix+objectFolder+"/", func(name string) error {
		names = append(names, name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return objectsNamed(names), nil
}

// list calls fn with what follows prefix in each key. A listing may be long, so callTimeout bounds only each wait for the service.
func (s *S3) list(ctx context.Context, prefix string, fn func(name string) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(callTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return fmt.Errorf("list the bucket: %w", cmp.Or(context.Cause(ctx), object.Err))
		}
		stalled.Stop()
		if err := fn(strings.TrimPrefix(object.Key, prefix)); err != nil {
			return err
		}
		stalled.Reset(callTimeout)
	}
	return context.Cause(ctx)
}
