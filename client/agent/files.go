package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// partSize is how much of a file goes in one request. It is well below the API's limit on a body, because a router holds each part
// in RAM.
const partSize = 8 << 20

func filesRequest(method string, req protocol.Files) request {
	r := jsonRequest("filesystem.Filesystem/"+method, req)
	r.err = checkText(req.Path, req.Source, req.Destination)
	return r
}

// Stat describes a file. A symlink has a SymlinkTarget, and the type and the mode of any file or folder that it leads to.
func (c *Client) Stat(ctx context.Context, path string) (Entry, error) {
	var answer struct{ Entry Entry }
	err := c.callRepeatable(ctx, filesRequest("Stat", protocol.Files{Path: path}), &answer)
	return answer.Entry, err
}

// List describes what a folder holds, down to depth.
func (c *Client) List(ctx context.Context, path string, depth int) ([]Entry, error) {
	var answer struct{ Entries []Entry }
	err := c.callRepeatable(ctx, filesRequest("ListDir", protocol.Files{Path: path, Depth: depth}), &answer)
	return answer.Entries, err
}

// MakeDir makes a folder and its parents, unless it exists.
func (c *Client) MakeDir(ctx context.Context, path string) error {
	if err := c.callRepeatable(ctx, filesRequest("MakeDir", protocol.Files{Path: path}), nil); !hasCode(err, protocol.AlreadyExists) {
		return err
	}
	return nil
}

// Move renames a file or a folder.
func (c *Client) Move(ctx context.Context, from, to string) error {
	req := filesRequest("Move", protocol.Files{Source: from, Destination: to})
	req.header.Set("Idempotency-Key", rand.Text())
	if err := c.callOnce(ctx, req, nil); !errors.Is(err, errBodyLost) {
		return err
	}
	// The answer has begun with a success. A repeat of its id only tells whether a crash has undone the move.
	if err := c.callOnce(ctx, req, nil); !errors.Is(err, errAnswerLost) {
		return afterBeginning(ctx, err)
	}
	return nil
}

// Remove deletes a file, or a folder with all that it holds, if it exists.
func (c *Client) Remove(ctx context.Context, path string) error {
	req := filesRequest("Remove", protocol.Files{Path: path})
	req.header.Set(protocol.HeaderRemoval, rand.Text())
	return c.callRepeatable(ctx, req, nil)
}

// WriteFile replaces a file's contents with r's, which may be of any size, once all of them have arrived.
// It makes the folders that are missing.
func (c *Client) WriteFile(ctx context.Context, path string, r io.Reader) (err error) {
	if c, err = c.UntilRollback(ctx); err != nil {
		return err
	}
	name := rand.Text()
	gathering := false
	defer func() {
		if err != nil && gathering {
			c.releaseName(ctx, name)
		}
	}()
	for offset := int64(0); ; offset += partSize {
		var part bytes.Buffer
		size, err := part.ReadFrom(io.LimitReader(r, partSize))
		if err != nil {
			return err
		}
		last := size < partSize
		gathering = gathering || !last
		target := "files?path=" + url.QueryEscape(path)
		if gathering {
			target += fmt.Sprintf("&upload=%s&offset=%d&last=%t", name, offset, last)
		}
		req := post(target, "application/octet-stream", part.Bytes())
		req.header.Set(protocol.HeaderWrite, name)
		if err := c.callRepeatable(ctx, req, nil); err != nil || last {
			return err
		}
	}
}

// releaseName has the agent drop what it keeps for a transfer, if that can be done soon. Otherwise it does so in the end.
func (c *Client) releaseName(ctx context.Context, name string) {
	ctx, cancel := forCleanup(ctx)
	defer cancel()
	_ = c.callRepeatable(ctx, jsonRequest("agent.Stream/Release", protocol.Resume{Stream: name}), nil)
}

// ReadFile copies a file to w. It fails if it has to resume a small file, and that has changed.
func (c *Client) ReadFile(ctx context.Context, path string, w io.Writer) error {
	return c.readFile(ctx, path, w, nil)
}

// readFile calls begin, if that is not nil, before it writes the first byte. The size is -1 if a proxy has dropped it.
func (c *Client) readFile(ctx context.Context, path string, w io.Writer, begin func(size int64) error) (err error) {
	if c, err = c.UntilRollback(ctx); err != nil {
		return err
	}
	d := download{request: request{method: http.MethodGet, path: "files?path=" + url.QueryEscape(path), header: http.Header{}}, to: w}
	d.begin = begin
	name := rand.Text()
	d.header.Set(protocol.HeaderDownload, name)
	defer func() {
		if err != nil && d.etag != "" || d.size > protocol.KeptAbove {
			c.releaseName(ctx, name)
		}
	}()
	var b backoff
	for {
		before := d.size
		if err = d.try(ctx, c); !errors.Is(err, errAnswerLost) {
			return err
		}
		if d.size > before {
			b = backoff{} // The download has made progress, so the limit on retries starts again.
		}
		if err := b.sleep(ctx, err); err != nil {
			return err
		}
	}
}

// download is a file that is being read. It may take any number of responses.
type download struct {
	request
	to       io.Writer
	size     int64  // size counts the bytes that have been written so far.
	etag     string // etag names the version of the file that they came from.
	writeErr error  // writeErr is the error of the last write.

	begin     func(size int64) error
	announced int64 // announced is the length of the latest response.
}

// try asks for the rest of the file. It returns errAnswerLost if the response breaks off, and can then be called again.
func (d *download) try(ctx context.Context, c *Client) error {
	if d.size > 0 {
		d.header.Set("Range", fmt.Sprintf("bytes=%d-", d.size))
	}
	resp, err := c.send(ctx, d.request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	etag := resp.Header.Get("ETag")
	switch {
	case d.size > 0 && (resp.StatusCode != http.StatusPartialContent || etag != d.etag):
		return errors.New("the file changed while it was being read")
	case resp.StatusCode/100 != 2:
		return readRefusal(resp)
	}
	d.etag = etag
	d.announced = resp.ContentLength
	if _, err := io.Copy(d, resp.Body); err != nil && d.writeErr == nil {
		return fmt.Errorf("%w: %w", errAnswerLost, err)
	}
	return d.writeErr
}

func (d *download) Write(p []byte) (n int, _ error) {
	if d.size == 0 && d.begin != nil {
		d.writeErr = d.begin(d.announced)
		if d.writeErr != nil {
			return 0, d.writeErr
		}
	}
	n, d.writeErr = d.to.Write(p)
	d.size += int64(n)
	return n, d.writeErr
}

// Watch reports changes to a folder. It holds the actor awake until it is closed.
type Watch struct{ stream *stream }

// Watch begins to watch a folder. It returns once no later change can be missed.
func (c *Client) Watch(ctx context.Context, path string, recursive bool) (*Watch, error) {
	if err := checkText(path); err != nil {
		return nil, err
	}
	s, _, err := c.open(ctx, "filesystem.Filesystem/WatchDir", protocol.Files{Path: path, Recursive: recursive}, 0)
	if err != nil {
		return nil, err
	}
	return &Watch{s}, nil
}

// Next waits for a change.
func (w *Watch) Next() (Change, error) {
	m, err := w.stream.next()
	if err != nil {
		return Change{}, err
	}
	if m.Filesystem == nil {
		return Change{}, errors.New("the agent sent something other than a change")
	}
	return *m.Filesystem, nil
}

// Close ends the watch, and a Next that waits.
func (w *Watch) Close() { w.stream.release() }
