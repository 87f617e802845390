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
	b := templateBuild{Template: actor.Template{Name: name, Spec: req.Spec, Provenance: req.Provenance}}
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
	return d.build(ctx, b, tar)
}

// templateBuild is a template that is to be made.
type templateBuild struct {
	actor.Template
	// parent is the template whose files it starts with, or the zero one.
	parent actor.Template
	// mayReplace is as in registry.Publication.
	mayReplace func(old actor.Template) error
}

// withRegistryTimeout runs a step that must not end with the client's request.
func (d *daemon) withRegistryTimeout(do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(d.lifetime, registryTimeout)
	defer cancel()
	return do(ctx)
}

// build stores the files of a template, fills in the rest of it, and publishes it.
func (d *daemon) build(ctx context.Context, b templateBuild, tar io.Reader) (t actor.Template, err error) {
	t = b.Template
	if t.Spec, err = instance.CompleteSpec(t.Spec); err != nil {
		return t, err
	}
	err = d.withRegistryTimeout(func(ctx context.Context) (err error) {
		t.UID, err = d.registry.Templates().BeginReplacement(ctx, t.Name, d.self.Holder, b.mayReplace)
		return err
	})
	if err != nil {
		return t, err
	}
	if t.Warm {
		t.Build = d.runtime.NewestBuild()
	}
	sum := sha256.New()
	if t.Digest == "" {
		tar = io.TeeReader(tar, sum)
	}
	saved, err := d.runtime.BuildTemplate(ctx, t.UID, b.parent.Root, &t.Spec, tar)
	if err == nil {
		err = d.keepNewestBuild(ctx)
	}
	t.Root = saved.Root
	t.Lasting = saved.Lasting
	t.Digest = cmp.Or(t.Digest, fmt.Sprintf("sha256:%x", sum.Sum(nil)))
	t.Created = time.Now().UTC()
	p := registry.Publication{Dropped: saved.Dropped, Parent: b.parent, MayReplace: b.mayReplace}
	if err == nil {
		p.Packs, err = d.runtime.Engine.Packs(ctx, t.Root)
	}
	if err == nil {
		err = d.withRegistryTimeout(func(own context.Context) error {
			return d.registry.Templates().Publish(registry.ForTokenOf(own, ctx), t, p)
		})
	}
	if err != nil {
		// This does nothing to a template that was published after all. If it
		// fails, the collector takes the packs once this node has stopped.
		_ = d.withRegistryTimeout(func(ctx context.Context) error { return d.registry.Templates().Abort(ctx, t.UID) })
		d.runtime.Drop(t.UID, true)
	}
	return t, err
}
