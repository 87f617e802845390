package e2b

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/door"
	"github.com/torpor-dev/torpor/internal/peer"
)

const (
	// partSize is how much of an upload a router holds at a time. Each part is a request.
	partSize = 4 << 20
	// maxListing bounds the answer to an upload of many files.
	maxListing = 16 << 20
)

// files passes on only the parameters that a signature covers.
func (v *visit) files(out *frames, r *http.Request, req peer.Request) error {
	params := url.Values{}
	for _, name := range []string{"path", "username"} {
		if value := r.URL.Query().Get(name); value != "" {
			params.Set(name, value)
		}
	}
	req.Target = filesPath + "?" + params.Encode()
	req.Header.Del(protocol.HeaderUser)
	ctx := r.Context()
	switch {
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return v.download(ctx, out, req)
	case r.Method != http.MethodPost:
		return actor.Errorf(actor.BadRequest, "a file is read with GET, and written with POST")
	case r.ContentLength >= 0 && r.ContentLength <= partSize:
		var err error
		if req.Body, err = readBody(r, partSize); err != nil {
			return err
		}
		return v.relay(ctx, out, req)
	}
	door.Of(r).Pass()
	if err := v.Streamed(r, 2*partSize); err != nil {
		return err
	}
	u := &upload{visit: v, out: out, header: req.Header, params: params}
	if err := u.run(ctx, r.Body); err != nil || out.begun {
		return err
	}
	return reply(out.w, http.StatusOK, u.written)
}

// download asks for the rest if the answer is cut, as long as the file stays the same. It is never compressed, so there is a rest to ask for.
func (v *visit) download(ctx context.Context, out *frames, req peer.Request) error {
	var first peer.Event
	var sent int64
	spill := func(e peer.Event) error {
		if e.Stage == peer.Begun && !out.begun {
			first = e
		} else if e.Stage == peer.Begun && e.Status != http.StatusPartialContent {
			return actor.Errorf(actor.Conflict, "the file changed while it was being read")
		}
		sent += int64(len(e.Body))
		return out.pass(e)
	}
	for {
		before := sent
		a, err := v.ask(ctx, req, spill)
		if err == nil && sent == before {
			return spill(a)
		}
		from, to := int64(0), int64(0)
		if first.Status == http.StatusOK {
			to, _ = strconv.ParseInt(first.Header.Get("Content-Length"), 10, 64)
			to--
		} else if _, bad := fmt.Sscanf(first.Header.Get("Content-Range"), "bytes %d-%d", &from, &to); bad != nil {
			return err
		}
		if !lostOnTheWay(ctx, err) || sent == before || from+sent > to || first.Header.Get("Etag") == "" {
			return err
		}
		if err := v.regain(ctx, a.Header.Get(peer.HeaderNode)); err != nil {
			return err
		}
		req.Header.Set("If-Range", first.Header.Get("Etag"))
		req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from+sent, to))
	}
}

// upload is one that is too large for a request, or of unknown size.
type upload struct {
	*visit
	out    *frames
	header http.Header
	params url.Values

	written []json.RawMessage
	listing int // bytes in written
}

func (u *upload) run(ctx context.Context, body io.Reader) (err error) {
	switch encoding := u.header.Get("Content-Encoding"); encoding {
	case "gzip":
		if body, err = gzip.NewReader(body); err != nil {
			return unreadable(err)
		}
	case "", "identity":
	default:
		return actor.Errorf(actor.BadRequest, "an upload may be compressed with gzip, not with %.40q", encoding)
	}
	kind, options, _ := mime.ParseMediaType(u.header.Get("Content-Type")) // anything else is the file itself
	u.header.Del("Content-Encoding")
	u.header.Set("Content-Type", "application/octet-stream")
	given := u.params.Get("path")
	if kind != "multipart/form-data" {
		return u.file(ctx, given, body)
	}
	for form := multipart.NewReader(body, options["boundary"]); err == nil && !u.out.begun; {
		part, failed := form.NextRawPart()
		if failed == io.EOF {
			break
		} else if failed != nil {
			return unreadable(failed)
		}
		// FileName would drop the folders.
		if _, about, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")); part.FormName() == "file" {
			err = u.file(ctx, cmp.Or(given, about["filename"]), part)
		}
	}
	return err
}

// file writes one file, in parts that say where they go, and so may be sent twice. If the agent refuses one, the client gets that answer.
func (u *upload) file(ctx context.Context, path string, content io.Reader) error {
	u.params.Set("path", path)
	for offset := 0; ; offset += partSize {
		var part bytes.Buffer // a new one, since a request that has been given up may still be reading the last
		if _, err := part.ReadFrom(io.LimitReader(content, partSize)); err != nil {
			return unreadable(err)
		}
		if err := u.stillRunning(ctx); err != nil {
			return err
		}
		u.params.Set("offset", strconv.Itoa(offset))
		a, err := u.ask(ctx, peer.Request{Method: http.MethodPost, Target: filesPath + "?" + u.params.Encode(), Header: u.header, Body: part.Bytes()}, nil)
		if code := actor.CodeOf(err); (offset > 0 || u.written != nil) && (code == actor.NotDelivered || code == actor.Overloaded) {
			return actor.Errorf(actor.Unconfirmed, "only part of the upload was written (%v): send it again", err)
		} else if err != nil {
			return err
		}
		var entries []json.RawMessage
		if a.Status != http.StatusOK || json.Unmarshal(a.Body, &entries) != nil {
			return u.out.pass(a)
		}
		if part.Len() < partSize {
			if u.listing += len(a.Body); u.listing > maxListing {
				return actor.Errorf(actor.TooLarge, "the upload has too many files: send fewer at a time")
			}
			u.written = append(u.written, entries...)
			return nil
		}
	}
}

func unreadable(err error) error {
	if actor.CodeOf(err) != "" {
		return err
	}
	return actor.Errorf(actor.BadRequest, "the upload could not be read: %v", err)
}
