package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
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

// idleConnections is enough for all the reads that a wake makes at once, so that the next wake needs no handshake.
const idleConnections = 64

// S3 is a Store that keeps each pack as one object, and trusts the service with its durability.
// It never replaces an object, provided that the service passes CheckPuts.
type S3 struct {
	rivalry
	client         minio.Core
	bucket, prefix string

	// TakesSaves may be set before the first put, for a cluster's own store. It then holds ballast, and looks for each pack that
	// it has put. A backup and the cold tier have looks of their own.
	TakesSaves bool
	ballast    ballast
}

// NewS3 opens s3://BUCKET[/PREFIX][?endpoint=URL][&region=NAME]. The bucket must exist, and only the prefix is touched.
// Credentials come from where the AWS tools find them: the environment, ~/.aws or the machine's role.
func NewS3(ctx context.Context, where string) (*S3, error) {
	s, err := NewS3Folder(where, "")
	if err != nil {
		return nil, err
	}
	_, _, err = s.listedSize(ctx, s.prefix+probeName)
	if minio.ToErrorResponse(errors.Unwrap(err)).Code == minio.NoSuchBucket {
		return nil, fmt.Errorf("the bucket %s does not exist: make it first (its endpoint is %s)", s.bucket, s.Endpoint())
	}
	if err != nil {
		return nil, fmt.Errorf("open %s at %s: %w", where, s.Endpoint(), err)
	}
	return s, nil
}

// Endpoint returns the URL of the service that was chosen.
func (s *S3) Endpoint() string { return s.client.EndpointURL().String() }

// NewS3Folder is NewS3 for a folder below the prefix. It asks the service nothing, so it does not find out whether the bucket exists.
func NewS3Folder(where, folder string) (*S3, error) {
	u, err := url.Parse(where)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return nil, fmt.Errorf("%q is no store: give a folder, or s3://BUCKET[/PREFIX][?endpoint=URL]", where)
	}
	for name := range u.Query() {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("%s has the parameter %q: a bucket takes only endpoint and region", where, name)
		}
	}
	client, err := newS3Client(u.Query())
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", where, err)
	}
	s := &S3{client: *client, bucket: u.Host}
	for _, part := range []string{strings.Trim(u.Path, "/"), folder} {
		if part != "" {
			s.prefix += part + "/"
		}
	}
	return s, nil
}

func newS3Client(parameters url.Values) (*minio.Core, error) {
	address, err := chooseEndpoint(parameters.Get("endpoint"))
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("the endpoint must be a URL, such as https://HOST:PORT")
	}
	if strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint has the path %s, which is not supported: give the service its own host or port", endpoint.Path)
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = idleConnections
	// The server that gives a role its credentials does not speak S3, so its answers are not vetted.
	role := &credentials.IAM{Client: &http.Client{Transport: transport}}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Secure:     secure,
		Region:     cmp.Or(parameters.Get("region"), os.Getenv("AWS_REGION")),
		Creds:      credentials.NewChainCredentials(append(findAWSSetup().keySources(), role)),
		Transport:  vetting{transport},
		MaxRetries: 3,
	})
}

// Folder returns the store of a folder below this one.
func (s *S3) Folder(name string) *S3 {
	return &S3{client: s.client, bucket: s.bucket, prefix: s.prefix + name + "/"}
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
	put := func() error {
		taken, err := s.putIfAbsent(ctx, s.key(id), data)
		if taken {
			err = s.compare(ctx, s, id, data)
		} else if err == nil && s.TakesSaves && !IsObject(id) {
			err = s.findEnd(ctx, id, data)
		}
		if err = orBucketFull(err); err != nil && !isFull(err) {
			return fmt.Errorf("put pack %s: %w", id, err)
		}
		return err
	}
	switch {
	case IsObject(id):
		return s.ballast.putObject(ctx, s, put)
	case s.TakesSaves:
		return s.ballast.putPack(ctx, s, put)
	}
	return put()
}

// findEnd returns nil if the bucket has the last bytes of a pack that it has just accepted. A commit cannot be taken back, so
// a put that was dropped must fail its save. The catalog looks for its own segments.
func (s *S3) findEnd(ctx context.Context, id actor.PackID, data []byte) error {
	const endBytes = 32
	off := max(len(data)-endBytes, 0)
	e, err := s.get(ctx, id, off, len(data)-off)
	if err == nil {
		if end, _ := e.cut(off, len(data)-off); !bytes.Equal(end, data[off:]) {
			err = errors.New("it ends in other bytes")
		}
	}
	if err != nil {
		// The error is not wrapped, since a pack that was never stored is not lost.
		return fmt.Errorf("the bucket has accepted it, but does not show it: %v", err)
	}
	return nil
}

// PutIfAbsent is Put for a name that two writers may rightly want. It leaves any pack of that name as it is, and says so.
func (s *S3) PutIfAbsent(ctx context.Context, id actor.PackID, data []byte) (taken bool, _ error) {
	return s.putIfAbsent(ctx, s.key(id), data)
}

// putIfAbsent puts an object, unless the service says that its key is taken.
func (s *S3) putIfAbsent(ctx context.Context, key string, data []byte) (taken bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data = bytes.Clone(data) // Package net/http may still read the body after Put has returned.
	opts := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	opts.SetMatchETagExcept("*")
	_, err = s.client.Client.PutObject(ctx, s.bucket, key, bytes.NewReader(data), int64(len(data)), opts)
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		return true, nil
	}
	return false, err
}

// probeName is the key, under the prefix, that CheckPuts writes. It is no pack's name.
const probeName = "if-none-match"

// ErrUnconditional means that a service replaces an object although the put forbids that.
var ErrUnconditional = errors.New("the bucket's service ignores If-None-Match, so it would let one writer destroy another's data: " +
	"use a service that has conditional puts")

// CheckPuts returns ErrUnconditional if the service takes two puts of one key. It leaves one small object in the bucket.
func (s *S3) CheckPuts(ctx context.Context) error {
	for range 2 {
		var taken bool
		err := s.ballast.putObject(ctx, s, func() (err error) {
			taken, err = s.putIfAbsent(ctx, s.prefix+probeName, []byte("Torpor checks with this object that a put cannot replace it.\n"))
			return orBucketFull(err)
		})
		if taken || err != nil {
			return err
		}
	}
	return ErrUnconditional
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, id actor.PackID) (found bool, err error) {
	if err := s.Contested(); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// S3 answers a deletion in the same way whether or not the object existed, so Delete asks first.
	// It asks with a GET, because a 404 to a HEAD has no body, and so could be anybody's.
	_, err = s.get(ctx, id, 0, 1)
	if errors.Is(err, ErrNotFound) {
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
	return s.list(ctx, s.prefix, func(name string, _ int64) error {
		if id, ok := ParseName(name); ok {
			return fn(id)
		}
		return nil
	})
}

// Objects implements ObjectStore.
func (s *S3) Objects(ctx context.Context) ([]Object, error) {
	var names []string
	err := s.list(ctx, s.prefix+objectFolder+"/", func(name string, _ int64) error {
		names = append(names, name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return objectsNamed(names), nil
}

// listedSize reports whether a listing has a key, and with what size.
func (s *S3) listedSize(ctx context.Context, key string) (size int64, listed bool, err error) {
	err = s.list(ctx, key, func(rest string, n int64) error {
		if rest == "" {
			size, listed = n, true
		}
		return nil
	})
	return size, listed, err
}

// list calls fn with what follows prefix in each key, and with its object's size.
// A listing may be long, so callTimeout bounds only each wait for the service.
func (s *S3) list(ctx context.Context, prefix string, fn func(name string, size int64) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(callTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return fmt.Errorf("list the bucket: %w", cmp.Or(context.Cause(ctx), object.Err))
		}
		stalled.Stop()
		if err := fn(strings.TrimPrefix(object.Key, prefix), object.Size); err != nil {
			return err
		}
		stalled.Reset(callTimeout)
	}
	return context.Cause(ctx)
}
