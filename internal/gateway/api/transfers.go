package api

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// ExportForm says how much of an actor an export has.
type ExportForm struct {
	// OnlyFiles asks for a tar of its files.
	OnlyFiles bool
	// Answers adds those that are kept for repeats. They may show what the guest has since erased.
	Answers bool
}

// Transfers moves actors' checkpoints into and out of the store.
type Transfers interface {
	// Export writes an actor's file, or else a tar of its files. what describes the actor.
	Export(ctx context.Context, w io.Writer, e registry.Export, what registry.Import, form ExportForm) error
	// Import makes an actor from such a file.
	Import(ctx context.Context, id actor.ID, file io.Reader, withMemory bool) error
	// ImportFiles makes an actor that has the files of a tar, and the command and the limits of a template.
	ImportFiles(ctx context.Context, id actor.ID, like actor.Template, tar io.Reader) error
}

// transferCost is about what an export or an import holds in RAM. It counts against its token's share.
const transferCost = 32 << 20

func switchOf(r *http.Request, name string, absent bool) (bool, error) {
	on, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get(name), strconv.FormatBool(absent)))
	if err != nil {
		return false, actor.Errorf(actor.BadRequest, "%s must be true or false", name)
	}
	return on, nil
}

// export sends an actor as it is now. The actor goes on meanwhile.
func (s *server) export(w http.ResponseWriter, r *http.Request) error {
	req, err := parse(r, peer.Fork, r.PathValue("id"))
	if err != nil {
		return err
	}
	onlyFiles, err := switchOf(r, "files", false)
	if err := cmp.Or(err, charge(r.Context(), transferCost)); err != nil {
		return err
	}
	req.Series = actor.Series{} // A late export does no harm.
	rand.Read(req.ForkTargets.Export[:])
	var what registry.Import
	describe := func(ctx context.Context) (err error) {
		what, err = s.describeExport(r.WithContext(ctx), req)
		return err
	}
	req.Admit = allOf(describe)
	if _, err := s.Router.Fork(r.Context(), req); err != nil {
		return err
	}
	template := what.Template.UID
	var e registry.Export
	err = httpx.CallRegistry(r.Context(), max(req.Wait, minRegistryWait), func(ctx context.Context) (err error) {
		e, err = s.Registry.Exports().Get(ctx, req.ForkTargets.Export)
		return cmp.Or(err, describe(ctx)) // The disk may have grown before the checkpoint.
	}, orNotDelivered)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(r.Context())
	defer end()
	go s.keepExport(ctx, e)
	if template != (actor.UID{}) && template != what.Template.UID {
		return actor.Errorf(actor.NotDelivered, "actor %q has just got another template: try again", req.ID)
	}

	peer.SetNumber(w.Header(), peer.HeaderCheckpoint, e.Epoch)
	peer.SetNumber(w.Header(), peer.HeaderRollbacks, e.Rollbacks)
	w.Header().Set("Content-Type", "application/octet-stream")
	markWhole := beginStream(r)
	sent := &watchedWriter{Writer: w}
	out := bufio.NewWriterSize(sent, 256<<10)
	form := ExportForm{OnlyFiles: onlyFiles, Answers: grantOf(r).Manages()}
	if err = s.Transfers.Export(ctx, out, e, what, form); err == nil {
		err = out.Flush()
	}
	if err != nil && sent.begun {
		s.Log.Warn("broke off an export", "actor", req.ID, "error", err)
		panic(http.ErrAbortHandler) // The client must not take a part for the whole.
	}
	markWhole()
	if err != nil {
		return actor.Errorf(actor.NotDelivered, "the actor's checkpoint could not be read: %.500v", err)
	}
	return nil
}

// beginStream has an answer of unknown length end in a reset unless markWhole is called, even if this process dies.
// An HTTP/1.0 client gets no chunks, and would take a clean close for the end.
func beginStream(r *http.Request) (markWhole func()) {
	if r.ProtoAtLeast(1, 1) {
		return func() {}
	}
	conn := listener.ConnOf(r)
	conn.ResetOnClose(true)
	return func() { conn.ResetOnClose(false) }
}

// A watchedWriter notes whether it has been written to.
type watchedWriter struct {
	io.Writer
	begun bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	w.begun = true
	return w.Writer.Write(p)
}

// keepExport keeps an export's checkpoint until ctx ends. If a call fails, the export only fails later, or its pin runs out.
func (s *server) keepExport(ctx context.Context, e registry.Export) {
	for wait.Sleep(ctx, registry.ExportLasts/5) == nil {
		_ = s.Registry.Exports().Renew(ctx, e)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), defaultWait)
	defer cancel()
	_ = s.Registry.Exports().End(ctx, e)
}

// describeExport returns all of an actor but its checkpoint and timers, if the token may have that. It binds req to that actor.
func (s *server) describeExport(r *http.Request, req *router.Request) (what registry.Import, _ error) {
	ctx := r.Context()
	rec, err := s.record(r)
	if err != nil {
		return what, err
	}
	req.UID = cmp.Or(req.UID, rec.UID)
	if req.UID != rec.UID {
		return what, actor.Errorf(actor.NotFound, "actor %q has been deleted", rec.ID)
	}
	t, err := s.Registry.Templates().Of(ctx, rec)
	if err != nil {
		return what, err
	}
	// An export shows all that the guest knows. So does the guest agent, and a tenant may make templates of any that it can use.
	if !grantOf(r).Manages() && t.Command[0] != protocol.Program {
		return what, actor.Errorf(actor.Forbidden, "actor %q has no guest agent, so only an admin or its tenant may export it", rec.ID)
	}
	what.Template = actor.Template{Name: rec.Template, UID: t.UID, Spec: rec.SnapshotSpec(t)}
	what.Template.EgressHeaders = nil // They name secrets, which never leave a cluster.
	labels, err := s.Registry.Labels().Of(ctx, rec)
	if err != nil {
		return what, err
	}
	what.Labels = labels[rec.ID].Labels
	return what, nil
}

// importActor makes an actor from what export has sent, here or in another cluster.
func (s *server) importActor(w http.ResponseWriter, r *http.Request) error {
	id, err := checkID(r.PathValue("id"))
	if err != nil {
		return err
	}
	if g := grantOf(r); !g.Manages() { // An import may have any files, as a template may.
		return actor.Errorf(actor.Forbidden, "this token is %v: an import needs an admin's or a tenant's", g)
	}
	withMemory, err := switchOf(r, "memory", true)
	if err := cmp.Or(err, charge(r.Context(), transferCost)); err != nil {
		return err
	}
	markStreamed(r)
	listener.ConnOf(r).AllowSlowBody() // The client may be exporting as it sends.
	switch query := r.URL.Query(); {
	case query.Has("template") && query.Has("memory"):
		err = actor.Errorf(actor.BadRequest, "a tar has no memory: give template, or else memory")
	case query.Has("template"):
		err = s.importFiles(r, id, query.Get("template"))
	case grantOf(r).Admin():
		err = s.Transfers.Import(r.Context(), id, r.Body, withMemory)
	default:
		err = actor.Errorf(actor.Forbidden, "only an admin may import an actor's file, since the host's kernel mounts its disk "+
			"and a sandbox trusts its state. Import a tar of its files instead")
	}
	if err != nil && actor.CodeOf(err) == "" {
		return actor.Errorf(actor.Unconfirmed, "the import did not finish (%v): see whether the actor exists", err)
	}
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusCreated, map[string]any{"id": id})
}

// importFiles imports a tar. Its files decide what runs, so the template's limits must be such as the token could give a template.
func (s *server) importFiles(r *http.Request, id actor.ID, template string) error {
	var like actor.Template
	find := func(r *http.Request) (err error) {
		like, err = s.Registry.Templates().ParentFor(r.Context(), string(id), template, actor.UID{})
		if needed, ok := errors.AsType[*registry.CopyNeeded](err); ok { // None of its pages is used.
			like, err = needed.Source, nil
		}
		return err
	}
	err := s.withRegistryTimeout(func(_ http.ResponseWriter, r *http.Request) error {
		if err := actor.CheckName("template name", template); err != nil {
			return err
		}
		return s.withTemplate(r, template, find)
	})(nil, r)
	if err != nil {
		return err
	}
	done, err := s.admitTemplate(r, &actor.TemplateRequest{Spec: like.Spec})
	if err != nil {
		return err
	}
	defer done()
	return s.Transfers.ImportFiles(r.Context(), id, like, r.Body)
}
