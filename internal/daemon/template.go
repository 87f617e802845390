package daemon

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// registryTimeout bounds each of the registry's steps in building a template.
const registryTimeout = 10 * time.Second

// startBaseTemplate starts what makes the ready template, and what renews it after an upgrade.
func (d *daemon) startBaseTemplate(context.Context) error {
	if d.StandIn == nil {
		d.base = &base.Maker{Bin: d.Bin, Build: d.buildBase, Log: d.Log}
		d.background(d.base.Run)
		for _, name := range actor.ReadyNames {
			d.background(func(ctx context.Context) { d.renewBase(ctx, name) })
		}
	}
	return nil
}

// buildTemplate makes the template that a client asks for.
func (d *daemon) buildTemplate(ctx context.Context, name string, req actor.TemplateRequest, tar io.Reader) (actor.Template, error) {
	b := templateBuild{Template: actor.Template{Name: name, Spec: req.Spec, Provenance: req.Provenance}, asIs: req.AsIs, also: req.Also}
	if req.Replace {
		b.mayReplace = func(actor.Template) error { return nil }
	}
	if req.From != "" {
		var err error
		if b.parent, err = d.copier.parentFor(ctx, name, req); err != nil {
			return actor.Template{}, err
		}
		b.Disk = cmp.Or(b.Disk, b.parent.Disk)
		if b.Disk < b.parent.Disk {
			return actor.Template{}, actor.Errorf(actor.BadRequest,
				"template %q has a disk of %d MiB, and a disk can only grow: give a larger --disk", req.From, b.parent.Disk>>20)
		}
	}
	if b.asIs {
		if b.parent.Snapshot || len(b.parent.EgressHeaders) > 0 {
			return actor.Template{}, actor.Errorf(actor.BadRequest, "as_is takes no snapshot, and no template that has egress headers")
		}
		b.Spec, b.Digest = b.parent.Spec, b.parent.Digest
	}
	return d.build(ctx, b, tar)
}

// templateBuild is a template that is to be made.
type templateBuild struct {
	actor.Template
	// parent is the template whose files it starts with, or the zero one.
	parent actor.Template
	// mayReplace is as in registry.Publication.
	mayReplace func(old actor.Template) error
	// asIs and also are as in actor.TemplateRequest.
	asIs bool
	also map[string]string
}

// withRegistryTimeout runs a step that must not end with the client's request.
func (d *daemon) withRegistryTimeout(do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(d.lifetime, registryTimeout)
	defer cancel()
	return do(ctx)
}

// build stores the files of a template, fills in the rest of it, and publishes it under each of its names.
func (d *daemon) build(ctx context.Context, b templateBuild, tar io.Reader) (t actor.Template, err error) {
	t = b.Template
	if t.Spec, err = instance.CompleteSpec(t.Spec); err != nil {
		return t, err
	}
	all := []registry.Built{{Template: t, Publication: registry.Publication{Parent: b.parent}}}
	for name, tag := range b.also {
		other := t
		other.Name, other.Tag = name, tag
		all = append(all, registry.Built{Template: other})
	}
	if err = d.storeTemplates(ctx, b, all, tar); err == nil {
		err = d.withRegistryTimeout(func(own context.Context) error {
			return d.registry.Templates().PublishAll(registry.ForTokenOf(own, ctx), all)
		})
	}
	for _, built := range all {
		if uid := built.Template.UID; err != nil && uid != (actor.UID{}) {
			// This does nothing to a template that was published after all. If it
			// fails, the collector takes the packs once this node has stopped.
			_ = d.withRegistryTimeout(func(ctx context.Context) error { return d.registry.Templates().Abort(ctx, uid) })
			d.runtime.Drop(uid, true)
		}
	}
	return all[0].Template, err
}

// storeTemplates begins the templates of a build, stores their checkpoints, and fills them in. The others are clones of the first.
func (d *daemon) storeTemplates(ctx context.Context, b templateBuild, all []registry.Built, tar io.Reader) error {
	source := b.parent
	for i := range all {
		built, t := &all[i], &all[i].Template
		err := d.withRegistryTimeout(func(ctx context.Context) (err error) {
			t.UID, err = d.registry.Templates().BeginReplacement(ctx, t.Name, d.self.Holder, b.mayReplace)
			return err
		})
		if err != nil {
			return err
		}
		var saved instance.SavedTemplate
		if i > 0 || b.asIs {
			t.Spec, t.Digest = source.Spec, source.Digest
			t.Build = source.Build
			saved, err = d.runtime.CloneTemplate(ctx, t.UID, source)
		} else {
			saved, err = d.unpackAndBoot(ctx, t, source.Root, tar)
		}
		if err != nil {
			return err
		}
		t.Root = saved.Root
		t.Lasting = saved.Lasting
		t.Created = time.Now().UTC()
		built.Dropped, built.MayReplace = saved.Dropped, b.mayReplace
		if built.Packs, err = d.runtime.Engine.Packs(ctx, t.Root); err != nil {
			return err
		}
		source = all[0].Template
	}
	return nil
}

// unpackAndBoot stores the checkpoint of a template that has a tar's files over those of parent.
func (d *daemon) unpackAndBoot(ctx context.Context, t *actor.Template, parent actor.Root, tar io.Reader) (instance.SavedTemplate, error) {
	if t.Warm {
		t.Build = d.runtime.NewestBuild()
	}
	sum := sha256.New()
	if t.Digest == "" {
		tar = io.TeeReader(tar, sum)
	}
	saved, err := d.runtime.BuildTemplate(ctx, t.UID, parent, &t.Spec, tar)
	if err != nil {
		return saved, err
	}
	t.Digest = cmp.Or(t.Digest, fmt.Sprintf("sha256:%x", sum.Sum(nil)))
	return saved, d.keepNewestBuild(ctx)
}
