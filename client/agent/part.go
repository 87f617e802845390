package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// ReadPart returns up to length bytes of a file, from offset on, and the size of the whole file. Only those bytes are transferred.
//
// Preconditions: offset >= 0, and length > 0.
func (c *Client) ReadPart(ctx context.Context, path string, offset, length int64) (part []byte, size int64, err error) {
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}}
	req := request{method: http.MethodGet, path: "files?path=" + url.QueryEscape(path), header: header}
	var b backoff
	for {
		part, size, err = c.readPartOnce(ctx, req, offset, length)
		if err == nil && size == 0 && header.Get("Range") != "" {
			header.Del("Range") // The files of /proc claim to be empty, and only a request for the whole gets their contents.
			continue
		}
		if !errors.Is(err, errAnswerLost) {
			return part, size, err
		}
		if err := b.sleep(ctx, err); err != nil {
			return nil, 0, err
		}
	}
}

func (c *Client) readPartOnce(ctx context.Context, req request, offset, length int64) (part []byte, size int64, err error) {
	resp, err := c.send(ctx, req)
	if err != nil {
		return nil, 0, err
	}
	defer resp.Body.Close()
	_, total, _ := strings.Cut(resp.Header.Get("Content-Range"), "/")
	size, _ = strconv.ParseInt(total, 10, 64)
	switch resp.StatusCode {
	case http.StatusRequestedRangeNotSatisfiable:
		return nil, size, nil
	case http.StatusPartialContent:
		part, err = io.ReadAll(io.LimitReader(resp.Body, length))
	case http.StatusOK:
		part, err = io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
		size = int64(len(part))
		part = part[min(offset, size):min(offset+length, size)]
	default:
		return nil, 0, readRefusal(resp)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: %w", errAnswerLost, err)
	}
	return part, size, nil
}
