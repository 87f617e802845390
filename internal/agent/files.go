package agent

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"mime"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// openFile refuses all but a regular file. A FIFO or a device could keep the mailbox waiting for ever.
func openFile(path string, flags int) (*os.File, fs.FileInfo, error) {
	f, err := os.OpenFile(path, flags|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0o644)
	if errors.Is(err, syscall.ENXIO) {
		return nil, nil, notAFile(path)
	}
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = notAFile(path)
	}
	if err != nil {
		f.Close()
		return nil, nil, err
	}
	return f, info, nil
}

func notAFile(path string) error {
	return protocol.Errorf(protocol.InvalidArgument, "%s is a directory or a special file", path)
}

func (a *Agent) download(c *call) error {
	_, path, err := a.locate(c, c.r.URL.Query().Get("path"))
	if err != nil {
		return err
	}
	name := c.r.Header.Get(protocol.HeaderDownload)
	// The download's length is taken only by open, while no upload is overwriting the file.
	info, err := a.downloads.identify(name, path)
	if err != nil {
		return err
	}
	shared, leave := a.transfers.join(info)
	defer leave()
	shared.contents.RLock()
	k, done, err := a.downloads.open(name, path)
	if err != nil {
		shared.contents.RUnlock()
		return err
	}
	defer done()
	info = k.info
	content := io.NewSectionReader(oneVersion{&k.read, shared, shared.overwrites}, 0, info.Size())
	version := k.version()
	if info.Size() > 0 && info.Size() <= protocol.KeptAbove {
		// Nothing is kept of a small file between two responses, so its ETag covers its bytes.
		whole := make([]byte, info.Size())
		var n int
		n, err = k.read.ReadAt(whole, 0)
		content = io.NewSectionReader(bytes.NewReader(whole), 0, int64(n))
		version += fmt.Sprintf("-%x", crc32.ChecksumIEEE(whole))
	}
	shared.contents.RUnlock()
	if err != nil && err != io.EOF {
		return err
	}
	err = nil
	h := c.w.Header()
	// A browser must still only save the file, since it is the guest's, and may come from the API's own origin.
	h.Set("Content-Type", "application/octet-stream")
	if kind := mime.TypeByExtension(filepath.Ext(path)); kind != "" {
		h.Set("Content-Type", kind)
	}
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": info.Name()}))
	switch ranged := c.r.Header.Get("Range") != ""; {
	case info.Size() == 0 && !ranged:
		// The files of /proc claim to be empty, so this one is read to its end.
		_, err = io.Copy(struct{ io.Writer }{c.w}, k.file)
	case c.r.Header.Get("Accept-Encoding") == "gzip" && !ranged:
		// Only exactly "gzip" counts, and not the list of encodings that clients send unasked.
		h.Set("Content-Encoding", "gzip")
		c.begin()
		z, _ := gzip.NewWriterLevel(c.w, gzip.BestSpeed)
		if _, err = io.Copy(z, content); err == nil {
			err = k.check()
		}
		if err == nil {
			err = z.Close()
		}
	default:
		h.Set("ETag", `"`+version+`"`)
		w := &checkedEnd{ResponseWriter: c.w, check: k.check}
		http.ServeContent(w, c.r, "", info.ModTime(), content)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// written describes a file that was uploaded.
type written struct {
	Name     string            `json:"name"`
	Type     string            `json:"type"`
	Path     string            `json:"path"`
	Metadata map[string]string `json:"metadata,omitempty"`
}

// upload is what the files of one request share.
type upload struct {
	account
	uploads   *uploads
	transfers *transfers
	part      part
	name      string // name is that of protocol.HeaderWrite.
	metadata  map[string]string
	written   []written
	// throughE2B is set if the request has come through E2B's API.
	throughE2B bool
}

func (a *Agent) upload(c *call) (err error) {
	u := upload{uploads: &a.uploads, transfers: &a.transfers, metadata: map[string]string{}, written: []written{}}
	u.name = c.r.Header.Get(protocol.HeaderWrite)
	u.throughE2B = c.r.Header.Get(protocol.HeaderSandbox) != ""
	query := c.r.URL.Query()
	if u.account, err = a.accountOf(c); err != nil {
		return err
	}
	if u.part, err = partOf(query); err != nil {
		return err
	}
	for name, values := range c.r.Header {
		if key, ok := strings.CutPrefix(name, "X-Metadata-"); ok {
			u.metadata[strings.ToLower(key)] = values[0]
		}
	}
	var body io.Reader = c.r.Body
	switch encoding := c.r.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
	case "gzip":
		if body, err = gzip.NewReader(body); err != nil {
			return malformed(err)
		}
	default:
		return protocol.Errorf(protocol.InvalidArgument, "the only Content-Encoding is gzip, not %.40q", encoding)
	}
	if kind, params, _ := mime.ParseMediaType(c.r.Header.Get("Content-Type")); kind == "multipart/form-data" {
		err = u.saveParts(query.Get("path"), multipart.NewReader(body, params["boundary"]))
	} else {
		err = u.save(query.Get("path"), body)
	}
	if err == nil {
		c.reply(http.StatusOK, u.written)
	}
	return err
}

// saveParts writes the files of a multipart form. If path is set, the form may have only one, which goes there.
func (u *upload) saveParts(path string, parts *multipart.Reader) error {
	for {
		part, err := parts.NextRawPart()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return malformed(err)
		}
		name, isFile, err := protocol.FileOf(part.Header.Get("Content-Disposition"), path)
		switch {
		case err != nil:
			return malformed(err)
		case !isFile:
		case path != "" && len(u.written) > 0:
			return protocol.Errorf(protocol.InvalidArgument, "several files cannot share one path")
		default:
			if err := u.save(name, part); err != nil {
				return err
			}
		}
	}
}

// save takes a file, or one part of it. The target changes only once all of the file has come.
func (u *upload) save(name string, body io.Reader) error {
	if name == "" {
		return errNoPath
	}
	if err := checkFileName(name); err != nil {
		return err
	}
	path := u.resolve(name)
	var err error
	if u.part.upload == "" {
		err = u.saveWhole(path, body)
	} else {
		err = u.savePart(path, body)
	}
	if err == nil {
		u.written = append(u.written, written{filepath.Base(path), "file", path, metadataOf(path)})
	}
	return err
}
