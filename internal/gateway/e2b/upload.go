package e2b

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const (
	// partSize is how much of an upload a router holds at a time. Each part is a request.
	partSize = 4 << 20
	// Files below smallFile share a request, until it has batchFiles of them or half of partSize.
	smallFile  = partSize / 8
	batchFiles = 200
	// maxListing bounds the answer to an upload of many files, and what is gathered of a folder's list.
	maxListing = 16 << 20
)

// errRefused ends an upload whose client has been given the agent's refusal.
var errRefused = errors.New("the agent refused the upload")

// upload passes on an upload that is too large for one request, or of unknown size, as all the SDK's are.
type upload struct {
	*agentCall
	out    *clientResponse
	header http.Header
	params url.Values

	// batch is nil if no small file is waiting to be sent.
	batch *batch
	// begun is set once the guest agent has written something.
	begun bool
	// written describes the files that are complete. It is what goes between the brackets of a list in JSON, since a
	// decoded list can take many times its text.
	written []byte
}

// batch is a multipart form that collects small files for one request.
type batch struct {
	body  bytes.Buffer
	form  *multipart.Writer
	files int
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
	u.header.Del("Content-Encoding")
	if kind, options, _ := mime.ParseMediaType(u.header.Get("Content-Type")); kind == "multipart/form-data" {
		err = u.form(ctx, multipart.NewReader(body, options["boundary"]))
	} else {
		// Any other body is the file itself.
		err = u.file(ctx, u.params.Get("path"), body)
	}
	if err == errRefused {
		return nil
	}
	return err
}

// form writes files in their order.
func (u *upload) form(ctx context.Context, form *multipart.Reader) error {
	for {
		part, err := form.NextRawPart()
		if err == io.EOF {
			return u.flush(ctx)
		}
		if err != nil {
			return unreadable(err)
		}
		disposition := part.Header.Get("Content-Disposition")
		path, isFile, err := protocol.FileOf(disposition, u.params.Get("path"))
		if err != nil {
			return unreadable(err)
		}
		if !isFile {
			continue
		}
		head, err := io.ReadAll(io.LimitReader(part, smallFile))
		if err != nil {
			return unreadable(err)
		}
		if len(head) < smallFile {
			err = u.add(ctx, disposition, head)
		} else if err = u.flush(ctx); err == nil {
			err = u.file(ctx, path, io.MultiReader(bytes.NewReader(head), part))
		}
		if err != nil {
			return err
		}
	}
}

// add puts a small file in the batch, and sends the batch if it is full.
func (u *upload) add(ctx context.Context, disposition string, content []byte) error {
	if u.batch == nil {
		u.batch = new(batch)
		u.batch.form = multipart.NewWriter(&u.batch.body)
	}
	// A write to a buffer cannot fail.
	w, _ := u.batch.form.CreatePart(textproto.MIMEHeader{"Content-Disposition": {disposition}})
	_, _ = w.Write(content)
	u.batch.files++
	if u.batch.files < batchFiles && u.batch.body.Len() < partSize/2 {
		return nil
	}
	return u.flush(ctx)
}

func (u *upload) flush(ctx context.Context) error {
	b := u.batch
	u.batch = nil
	if b == nil {
		return nil
	}
	_ = b.form.Close()
	return u.post(ctx, u.params, b.form.FormDataContentType(), b.body.Bytes(), true)
}

// file writes one file, in parts that say where they go, and so may be sent twice. The guest agent gathers them under a name.
func (u *upload) file(ctx context.Context, path string, content io.Reader) (err error) {
	params := maps.Clone(u.params)
	params.Set("path", path)
	defer func() {
		if err != nil && params.Has("upload") {
			u.releaseName(ctx, params.Get("upload"))
		}
	}()
	name := rand.Text()
	for offset := 0; ; offset += partSize {
		var part bytes.Buffer // Each part has a new buffer, since a request that was given up may still be reading the last.
		if _, err := part.ReadFrom(io.LimitReader(content, partSize)); err != nil {
			return unreadable(err)
		}
		last := part.Len() < partSize
		if offset > 0 || !last {
			params.Set("upload", name)
			params.Set("offset", strconv.Itoa(offset))
			params.Set("last", strconv.FormatBool(last))
		}
		if err := u.post(ctx, params, "application/octet-stream", part.Bytes(), last); err != nil || last {
			return err
		}
	}
}

// post makes one request. If that completes its files, they are listed.
func (u *upload) post(ctx context.Context, params url.Values, contentType string, body []byte, complete bool) error {
	if err := u.stillRunning(ctx); err != nil {
		return err
	}
	tooMany := actor.Errorf(actor.TooLarge, "the upload has too many files: send fewer at a time")
	var large []byte
	u.header.Set("Content-Type", contentType)
	req := peer.Request{
		Method: http.MethodPost,
		Target: filesPath + "?" + params.Encode(),
		Header: u.header,
		Body:   body,
	}
	a, err := u.ask(ctx, req, func(e peer.Event) error {
		large = append(large, e.Body...)
		if len(large) > partSize {
			return tooMany
		}
		return nil
	})
	if u.begun && wasRefused(err) {
		return actor.Errorf(actor.Unconfirmed, "only part of the upload was written (%v): send it again", err)
	}
	if err != nil {
		return err
	}
	a.Body = append(large, a.Body...)
	entries, isList := entriesOf(a.Body)
	if a.Status != http.StatusOK || !isList {
		return cmp.Or(u.out.pass(a), errRefused)
	}
	u.begun = true
	if !complete || len(entries) == 0 {
		return nil
	}
	if len(u.written)+len(entries) > maxListing {
		return tooMany
	}
	// The second half is for the slice's growth, and for the answer's copy.
	if err := u.Charge(ctx, 2*int64(len(entries))); err != nil {
		return actor.Errorf(actor.Unconfirmed, "some or all of the upload was written (%v): send it again", err)
	}
	if len(u.written) > 0 {
		u.written = append(u.written, ',')
	}
	u.written = append(u.written, entries...)
	return nil
}

// entriesOf returns what lies between the brackets of a list in JSON. It takes null for an empty list.
func entriesOf(text []byte) (entries []byte, isList bool) {
	text = bytes.TrimSpace(text)
	if !json.Valid(text) || text[0] != '[' {
		return nil, string(text) == "null"
	}
	return bytes.TrimSpace(text[1 : len(text)-1]), true
}

// reply gives the client the list of its files.
func (u *upload) reply() error {
	return u.out.pass(peer.Event{
		Status: http.StatusOK,
		Header: http.Header{"Content-Type": {"application/json"}},
		Body:   slices.Concat([]byte("["), u.written, []byte("]\n")),
	})
}

func unreadable(err error) error {
	if actor.CodeOf(err) != "" {
		return err
	}
	return actor.Errorf(actor.BadRequest, "the upload could not be read: %v", err)
}
