package builder

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// longestStep is how long one step may run. It is a judgement.
const longestStep = 12 * time.Hour

// specOfSteps returns that of the templates in the build cache. An actor of one is given its other limits when it is made.
func specOfSteps(disk int64, processes int) client.Spec {
	// A step's syncs promise nothing: its result counts only once its snapshot is complete.
	return base.UnderAgent(client.Spec{Port: protocol.Port, Disk: disk, Processes: processes, MaxBusy: longestStep, IgnoreSync: true})
}

// importFiles returns the cached step that has the files which a stage begins with, and the guest agent.
func (b *build) importFiles(ctx context.Context, s *Stage) (client.CachedStep, error) {
	if s.upload != "" {
		return b.cached(ctx, b.uploadName(s.upload, b.agent), s.Label, func() (int64, error) { return 0, errUploadGone })
	}
	req := client.TemplateRequest{Spec: specOfSteps(b.spec.Disk, b.spec.Processes)}
	if len(s.Layers) > 0 {
		return b.importLayers(ctx, s, req)
	}
	if s.Template != nil {
		req.From, req.FromID = s.Template.Name, s.Template.UID
		req.Disk = max(req.Disk, s.Template.Disk)
	}
	return b.importOver(ctx, req, fmt.Sprint("without ", agentState), s.Label, func(out *tar.Writer) error {
		for _, name := range agentState {
			if err := out.WriteHeader(tarstream.RemoveName.Of(name)); err != nil {
				return err
			}
		}
		return addAgent(out, b.agent)
	})
}

// agentState is what the guest agent keeps for one sandbox. A snapshot has it, and it may hold secrets, so a build leaves it out.
var agentState = []string{protocol.DefaultsFile, protocol.OutputFolder}

// importLayers makes a cached step of each layer of an image. So images that begin with the same layers store those once.
func (b *build) importLayers(ctx context.Context, s *Stage, req client.TemplateRequest) (at client.CachedStep, err error) {
	for i, layer := range s.Layers {
		label := fmt.Sprintf("%s: layer %d of %d", s.Label, i+1, len(s.Layers))
		at, err = b.importOver(ctx, req, layer.Digest, label, func(out *tar.Writer) error {
			needsAgent := i == 0
			write := step.Into(out)
			err := layer.Walk(ctx, func(h *tar.Header, data io.Reader) error {
				needsAgent = needsAgent || mayReplaceAgent(h)
				return write(h, data)
			})
			if err != nil || !needsAgent {
				return err
			}
			return addAgent(out, b.agent)
		})
		if err != nil {
			return at, err
		}
		req.From, req.FromID = at.Name, at.ID
	}
	return at, nil
}

func mayReplaceAgent(h *tar.Header) bool {
	return strings.HasPrefix(h.Name, path.Dir(protocol.Program)) || h.Name == "/" && tarstream.RemovalOf(h) != ""
}

// importOver returns the cached step that has what write gives, over the files of req.From. digest tells those entries from others.
func (b *build) importOver(ctx context.Context, req client.TemplateRequest, digest, label string,
	write func(*tar.Writer) error) (client.CachedStep, error) {
	name := b.cacheName(req.Spec, req.FromID, digest, sha256.Sum256(b.agent))
	return b.cached(ctx, name, label, func() (int64, error) { return b.putFiles(ctx, name, req, write) })
}

// putFiles makes a template of the entries that write gives, and returns their size.
func (b *Builder) putFiles(ctx context.Context, name string, req client.TemplateRequest, write func(*tar.Writer) error) (int64, error) {
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(writeTar(w, write))
	}()
	sent := &countingReader{Reader: r}
	req.Digest = name // This spares the router a hash of the files.
	_, err := b.API.PutTemplate(ctx, name, req, sent)
	failure := sent.failure()
	r.Close()
	<-written
	return sent.bytes.Load(), cmp.Or(failure, err)
}

// writeTar leaves the tar without its end if write fails, so that it cannot pass for a whole one.
func writeTar(w io.Writer, write func(*tar.Writer) error) error {
	buffered := bufio.NewWriterSize(w, 256<<10)
	out := tar.NewWriter(buffered)
	// A layer may be empty, which a tar may not.
	err := out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: tarstream.IfMissing("/")})
	if err == nil {
		err = write(out)
	}
	if err != nil {
		return err
	}
	return cmp.Or(out.Close(), buffered.Flush())
}

// addAgent adds the guest agent's program to a tar.
func addAgent(w *tar.Writer, agent []byte) error {
	return VisitFile(tar.Header{Name: protocol.Program, Mode: 0o755}, agent, step.Into(w))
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
