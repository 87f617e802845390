package seaweed

import (
	"context"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// GetRanges returns several ranges of a pack, end to end, with one request. Its errors are like Get's, and its ranges
// like those of store.Gatherer.
func (c *Client) GetRanges(ctx context.Context, id actor.PackID, ranges []store.Range) ([]byte, error) {
	if len(ranges) == 1 {
		return c.Get(ctx, id, ranges[0].Off, ranges[0].N)
	}
	place := PlaceOf(id)
	list := make([]string, len(ranges))
	for i, r := range ranges {
		list[i] = fmt.Sprintf("%d-%d", r.Off, r.Off+r.N-1)
	}
	req := c.readRequest(ctx, place)
	req.Header.Set("Range", "bytes="+strings.Join(list, ","))
	resp, err := c.http.RoundTrip(req)
	if err != nil {
		return nil, c.explain(ctx, place, err)
	}
	defer resp.Body.Close()
	_, params, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	switch {
	case resp.StatusCode/100 != 2 && resp.StatusCode != http.StatusRequestedRangeNotSatisfiable:
		return nil, c.explain(ctx, place, statusError(resp))
	case params["boundary"] == "": // The server has left out ranges that are past the end.
		return nil, errShort
	}
	data := make([]byte, store.Total(ranges))
	parts := multipart.NewReader(resp.Body, params["boundary"])
	rest := data
	for i, r := range ranges {
		part, err := parts.NextRawPart()
		otherRange := err == nil && !strings.HasPrefix(part.Header.Get("Content-Range"), "bytes "+list[i]+"/")
		if err == io.EOF || otherRange {
			return nil, errShort
		}
		if err == nil {
			_, err = io.ReadFull(part, rest[:r.N])
		}
		if err != nil {
			return nil, c.explain(ctx, place, err)
		}
		rest = rest[r.N:]
	}
	io.Copy(io.Discard, resp.Body) // This frees the connection for another request.
	return data, nil
}
