package builder

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/klauspost/compress/gzip"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/step"
)

// An upload is a tar that a client sends ahead of its build. It is kept as a cached step, so that the build can run on any node.
const (
	// UploadFolder is where an upload's stage has its files.
	UploadFolder = "/upload"
	// uploadDisk bounds an upload.
	uploadDisk = 16 << 30
)

// Uploaded returns the stage that has the files of the upload of a key.
func Uploaded(key, label string) *Stage { return &Stage{Label: label, upload: key} }

func (b *Builder) uploadName(key string, agent []byte) string {
	return b.cacheName("upload", key, sha256.Sum256(agent))
}

var errUploadGone = errors.New("they were not uploaded, or have left the build cache since: build again")

// HasUpload reports whether the upload of a key is cached.
func (b *Builder) HasUpload(ctx context.Context, key string) (bool, error) {
	agent, err := b.prepare(ctx)
	if err != nil {
		return false, err
	}
	found, err := b.findStep(ctx, b.uploadName(key, agent))
	return len(found) > 0, err
}

// Upload caches the files of a tar, which may be compressed with gzip, in place of any that had the key.
func (b *Builder) Upload(ctx context.Context, key string, archive io.Reader) error {
	plain, err := gunzip(archive)
	if err != nil {
		return actor.Errorf(actor.BadRequest, "the upload cannot be decompressed: %v", err)
	}
	return b.upload(ctx, key, "Uploaded files", plain)
}

// gunzip passes on as it is whatever gzip has not made. A node reads uploads itself, and the other compressions
// let a header of a few bytes ask for gigabytes of memory.
func gunzip(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(r, 256<<10)
	if head, _ := buffered.Peek(2); string(head) == "\x1f\x8b" { // The next read repeats any error.
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

func (b *Builder) upload(ctx context.Context, key, label string, archive io.Reader) error {
	agent, err := b.prepare(ctx)
	if err != nil {
		return err
	}
	name := b.uploadName(key, agent)
	req := client.TemplateRequest{Spec: specOfSteps(atMost(uploadDisk, b.ceiling.Disk), 0), Replace: true}
	sent, err := b.putFiles(ctx, name, req, func(out *tar.Writer) error { return writeUpload(out, archive, agent) })
	if err == nil {
		_, err = b.API.UseCachedSteps(ctx, client.CachedStep{Name: name, Step: fmt.Sprintf("%.120s", label), Bytes: sent})
	}
	return err
}

func writeUpload(out *tar.Writer, archive io.Reader, agent []byte) error {
	write := step.Into(out)
	inFolder := func(name string) string { return path.Join(UploadFolder, path.Clean("/"+name)) }
	err := write(&tar.Header{Typeflag: tar.TypeDir, Name: UploadFolder, Mode: 0o755}, nil)
	if err != nil {
		return err
	}
	_, err = walkPlainTar(archive, func(h *tar.Header, data io.Reader) error {
		h.Name = inFolder(h.Name)
		if h.Typeflag == tar.TypeLink {
			h.Linkname = inFolder(h.Linkname)
		}
		return write(h, data)
	})
	if err != nil {
		return actor.Errorf(cmp.Or(actor.CodeOf(err), actor.BadRequest), "the upload must be a whole tar, plain or from gzip: %v", err)
	}
	return addAgent(out, agent)
}
