package daemon

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/api"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/actorfile"
	"github.com/torpor-dev/torpor/internal/template/rootfs"
)

var errNoSandboxes = actor.Errorf(actor.NotDelivered, "this node has no sandboxes: try another")

// transfers implements api.Transfers.
type transfers struct{ d *daemon }

func (t transfers) Export(ctx context.Context, w io.Writer, e registry.Export, what registry.Import, form api.ExportForm) error {
	rt := t.d.runtime
	if rt == nil {
		return errNoSandboxes
	}
	image, err := rt.Engine.Open(ctx, e.Actor, e.Root)
	if err != nil {
		return err
	}
	defer image.Close()
	if !form.OnlyFiles {
		if e.Epoch == 0 && e.Build == "" && image.Build() != "" { // The actor has never run, and would not get its template's memory.
			if err := image.ForgetMemory(); err != nil {
				return err
			}
		}
		h := actorfile.Header{
			Template: what.Template.Name, Spec: what.Template.Spec, Build: image.Build(), Lasting: e.Lasting,
			Seq: e.Seq, Labels: what.Labels, Timers: e.Timers, Split: e.Split,
		}
		undone, err := t.d.registry.Exports().Undone(ctx, e)
		if err != nil {
			return err
		}
		return actorfile.Write(iopriority.With(ctx, iopriority.Background), w, h, image, undone, form.Answers)
	}
	stop := context.AfterFunc(ctx, image.Close) // Nothing else ends a volume's reads.
	defer stop()
	v, err := rt.Volumes.AttachReadOnly(image.Disk, what.Template.Disk)
	if err != nil {
		return err
	}
	defer v.Close()
	err = rootfs.WriteMounted(ctx, w, fmt.Sprintf("/proc/self/fd/%d", v.Root.Fd()))
	return cmp.Or(v.Err(), err)
}

func (t transfers) Import(ctx context.Context, id actor.ID, file io.Reader, withMemory bool) error {
	r, err := actorfile.NewReader(file)
	if err != nil {
		return err
	}
	if !withMemory {
		r.Build, r.Lasting = "", 0
	}
	r.Spec.Warm = r.Build != ""
	r.Spec.EgressHeaders = nil // A file must not name this cluster's secrets.
	in := registry.Import{ID: id, Seq: r.Seq, Timers: r.Timers, Labels: r.Labels}
	in.Template = actor.Template{Name: r.Template, Spec: r.Spec, Build: r.Build, Lasting: r.Lasting}
	if r.Build != "" && actor.WrittenFormat() >= 11 {
		in.Template.Split = r.Split.OfCopy()
	}
	return t.store(ctx, in, func(template *actor.Template) (instance.SavedTemplate, error) {
		if err := t.checkBuild(ctx, r.Build); err != nil {
			return instance.SavedTemplate{}, err
		}
		saved, err := t.saveFile(ctx, template.UID, r)
		if err != nil {
			return saved, err
		}
		return saved, t.checkBuild(ctx, r.Build) // It may have been retired for a part of the upload.
	})
}

func (t transfers) ImportFiles(ctx context.Context, id actor.ID, like actor.Template, tar io.Reader) error {
	in := registry.Import{ID: id, Template: actor.Template{Name: like.Name, Spec: like.Spec}}
	in.Template.Warm = false
	return t.store(ctx, in, func(template *actor.Template) (instance.SavedTemplate, error) {
		return t.d.runtime.BuildTemplate(ctx, template.UID, actor.Root{}, &template.Spec, tar)
	})
}

// store has save write an import's checkpoint, and then makes the actor.
func (t transfers) store(ctx context.Context, in registry.Import, save func(*actor.Template) (instance.SavedTemplate, error)) (err error) {
	d := t.d
	template := &in.Template
	if d.runtime == nil {
		return errNoSandboxes
	}
	if template.Spec, err = instance.CompleteSpec(template.Spec); err != nil {
		return err
	}
	if err := in.Check(); err != nil {
		return err
	}
	err = d.withRegistryTimeout(func(ctx context.Context) (err error) {
		template.UID, err = d.registry.Templates().BeginImport(ctx, in.ID, d.self.Holder)
		return err
	})
	if err != nil {
		return err
	}
	saved, err := save(template)
	if err == nil {
		template.Root, template.Stored = saved.Root, saved.All
		template.Created = time.Now().UTC()
		in.Dropped = saved.Dropped
		err = d.withRegistryTimeout(func(ctx context.Context) error { return d.registry.Templates().FinishImport(ctx, in) })
	}
	if err != nil { // This does nothing if the actor was made after all.
		_ = d.withRegistryTimeout(func(ctx context.Context) error { return d.registry.Templates().Abort(ctx, template.UID) })
		d.runtime.Drop(template.UID, true)
	}
	return err
}

// checkBuild refuses memory that this cluster cannot restore. A file brings no sandbox build along, since nodes run those as root.
func (t transfers) checkBuild(ctx context.Context, build string) error {
	if build == "" {
		return nil
	}
	rt := t.d.nodeRuntime.(fetchingRuntime)
	retired, err := t.d.registry.SandboxBuilds().IsRetired(ctx, build)
	found := false
	if err == nil && !retired {
		found, err = rt.FetchBuild(ctx, build)
	}
	if err == nil && found { // The store loses a build while that is retired, whatever this node remembers.
		err = rt.keeper.Mend(ctx, build)
	}
	if err == nil && !found {
		return registry.BuildMissing(build)
	}
	return err
}

// saveFile stores the checkpoint in a file as packs of uid, a part at a time.
func (t transfers) saveFile(ctx context.Context, uid actor.UID, r *actorfile.Reader) (all instance.SavedTemplate, _ error) {
	image, err := t.d.runtime.Engine.Open(ctx, uid, actor.Root{})
	if err != nil {
		return all, err
	}
	defer image.Close()
	save := func() error {
		cut := image.Cut()
		saved, err := cut.Save(ctx, actor.TemplateFence)
		if err != nil {
			return err
		}
		all.Root = saved.Root
		all.Dropped = append(all.Dropped, saved.Dropped...)
		_, all.All = cut.Size()
		cut.Committed()
		return nil
	}
	err = r.Fill(image, save, node.ImportedAnswer)
	if err == nil {
		err = save()
	}
	return all, err
}
