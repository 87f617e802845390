package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/minio/minio-go/v7"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

const (
	// maxObject bounds a read. The largest pack is 4 MiB and a manifest of 64 MiB.
	maxObject = 128 << 20
	// rereadShift is how much earlier a second read begins. Any odd number would do.
	rereadShift = 61
)

// An excerpt is the part of an object that one GET has brought.
type excerpt struct {
	off  int // off is where data begins in the object.
	data []byte
	size int // size is that of the whole object, or -1 if the answer does not give it.
}

// cut returns n bytes of the object from off, or all of it if n < 0. It reports false if the excerpt ends before that.
//
// Preconditions: e.off <= off.
func (e excerpt) cut(off, n int) ([]byte, bool) {
	if n < 0 {
		return e.data, true
	}
	from := off - e.off
	if from+n > len(e.data) {
		return nil, false
	}
	return e.data[from : from+n], true
}

// Read implements Store.
//
// A bucket has the only copy, so "damaged" ends an actor. Bad bytes alone do not show that, since they may have been changed
// on their way, or be a proxy's own page. Read says so only if a second read, of another range, brings the same bad bytes, and
// the bucket's listing has an object of the size that the read has claimed.
func (s *S3) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	// judge returns the wanted bytes, or else why they are refused, and a hash of what they were.
	judge := func(e excerpt) (data []byte, sum [16]byte, refusal error) {
		data, ok := e.cut(off, n)
		if !ok {
			return nil, sum, ErrShort
		}
		if check == nil {
			return data, sum, nil
		}
		sum = pack.Sum(data) // check may change the bytes.
		return data, sum, check(data)
	}
	first, err := s.get(ctx, id, off, n)
	if err != nil {
		return nil, err
	}
	data, firstSum, refusal := judge(first)
	if refusal == nil {
		return data, nil
	}

	from := max(off-rereadShift, 0)
	length := off + n - from
	if n < 0 || refusal == ErrShort {
		from, length = 0, -1
	}
	second, err := s.get(ctx, id, from, length)
	if err != nil {
		return nil, err
	}
	data, secondSum, refusal := judge(second)
	if refusal == nil {
		return data, nil
	}
	size, listed, err := s.listedSize(ctx, s.key(id))
	if err != nil {
		return nil, fmt.Errorf("read pack %s: %w", id, err)
	}
	// An object that is empty is damaged, whatever the reads have brought.
	if !listed || size != 0 && size != int64(second.size) || firstSum != secondSum {
		return nil, fmt.Errorf("read pack %s: %w: its bytes are bad, but two reads and a listing do not agree", id, errCannotTell)
	}
	return nil, Damaged(id, refusal)
}

// get makes one GET for n bytes from off, or for the whole object if n < 0. The excerpt begins at off or before it.
// The error is ErrNotFound only if the service itself has said so.
func (s *S3) get(ctx context.Context, id actor.PackID, off, n int) (excerpt, error) {
	e, err := s.getExcerpt(ctx, s.key(id), off, n)
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return e, ErrNotFound
	case minio.InvalidRange:
		if n >= 0 {
			return excerpt{off: off, size: -1}, nil
		}
	case minio.AccessDenied:
		// S3 tells only a key that may list the whole bucket that an object is missing.
		if _, listed, listErr := s.listedSize(ctx, s.key(id)); listErr == nil && !listed {
			return e, ErrNotFound
		}
	}
	if err != nil {
		return e, fmt.Errorf("read pack %s: %w", id, err)
	}
	return e, nil
}

func (s *S3) getExcerpt(ctx context.Context, key string, off, n int) (excerpt, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var opts minio.GetObjectOptions
	end := off + max(n, 1)
	if n >= 0 {
		opts.Set("Range", fmt.Sprintf("bytes=%d-%d", off, end-1))
	}
	body, _, header, err := s.client.GetObject(ctx, s.bucket, key, opts)
	if err != nil {
		return excerpt{}, err
	}
	defer body.Close()

	if header.Get("Content-Range") == "" { // A server may ignore a range.
		data, err := io.ReadAll(io.LimitReader(body, maxObject))
		return excerpt{data: data, size: len(data)}, err
	}
	first, last, size, err := parseContentRange(header)
	if err != nil || n < 0 || first != off || last < first || last+1 != min(end, size) {
		return excerpt{}, fmt.Errorf("%w: it has the range %q, which was not asked for", errCannotTell, header.Get("Content-Range"))
	}
	data := make([]byte, last+1-first)
	_, err = io.ReadFull(body, data)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return excerpt{off, data, size}, err
}

func parseContentRange(header http.Header) (first, last, size int, err error) {
	_, err = fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	return first, last, size, err
}
