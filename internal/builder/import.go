package builder

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/template/base"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

// longestStep is how long one step may run. It is a judgement.
const longestStep = 12 * time.Hour

// specOfSteps returns that of the templates in the build cache. An actor of one is given its other limits when it is made.
func specOfSteps(disk int64, processes int) client.Spec {
	// A step's syncs promise nothing: its result counts only once its snapshot is complete.
	return base.UnderAgent(client.Spec{Port: protocol.Port, Disk: disk, Processes: processes, MaxBusy: longestStep, IgnoreSync: true})
}

// importFiles returns the cached step that has the files which a stage begins with, and the guest agent.
// Every build from the same image finds the same one, so their templates store the image once.
func (b *build) importFiles(ctx context.Context, s *Stage) (client.CachedStep, error) {
	if s.upload != "" {
		return b.cached(ctx, uploadName(s.upload, b.agent), s.Label, func() (int64, error) { return 0, errUploadGone })
	}
	req := client.TemplateRequest{Spec: specOfSteps(b.spec.Disk, b.spec.Processes)}
	if s.Template != nil {
		req.From, req.FromID = s.Template.Name, s.Template.UID
		req.Disk = max(req.Disk, s.Template.Disk)
	}
	var image string
	if s.Image != nil {
		image = s.Image.Image
	}
	name := cacheName(req.Spec, req.FromID, image, sha256.Sum256(b.agent))
	return b.cached(ctx, name, s.Label, func() (int64, error) {
		files, err := b.open(ctx, s.Image)
		if err != nil {
			return 0, err
		}
		defer files.Close()
		sent := &countingReader{Reader: files}
		req.Digest = name // This spares the router a hash of the files.
		_, err = b.API.PutTemplate(ctx, name, req, sent)
		return sent.bytes.Load(), cmp.Or(sent.failure(), err)
	})
}

// open returns a tar of the guest agent, and of the image if that is not nil.
func (b *build) open(ctx context.Context, image *rootfs.Source) (io.ReadCloser, error) {
	if image != nil {
		src := *image
		src.Copies = []string{b.Agent + ":" + protocol.Program}
		files, _, err := rootfs.Open(ctx, src)
		return files, err
	}
	var files bytes.Buffer
	err := endWithAgent(tar.NewWriter(&files), b.agent)
	return io.NopCloser(&files), err
}

// endWithAgent adds the guest agent's program to a tar, and closes that.
func endWithAgent(w *tar.Writer, agent []byte) error {
	h := &tar.Header{Typeflag: tar.TypeReg, Name: protocol.Program, Mode: 0o755, Size: int64(len(agent)), ModTime: time.Now()}
	return cmp.Or(step.Into(w)(h, bytes.NewReader(agent)), w.Close())
}

// countingReader also keeps the error of a read, which an HTTP client would report only as a broken connection.
type countingReader struct {
	io.Reader
	bytes atomic.Int64
	err   atomic.Pointer[error]
}

func (r *countingReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.bytes.Add(int64(n))
	if err != nil && err != io.EOF {
		r.err.Store(&err)
	}
	return n, err
}

func (r *countingReader) failure() error { return *cmp.Or(r.err.Load(), new(error)) }
