package daemon

import (
	"context"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/instance"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// registryTimeout bounds each of the registry's steps in building a template.
const registryTimeout = 10 * time.Second

// startBaseTemplate starts what makes the ready template, and what renews it after an upgrade.
func (d *daemon) startBaseTemplate(context.Context) error {
	if d.StandIn == nil {
		d.base = &base.Maker{Bin: d.Bin, Build: d.buildBase, Log: d.Log}
		d.background(d.base.Run)
		d.background(d.renewBase)
	}
	return nil
}

func (d *daemon) buildTemplate(ctx context.Context, name string, spec actor.Spec, tar io.Reader) (actor.Template, error) {
	return d.build(ctx, actor.Template{Name: name, Spec: spec}, tar, d.registry.CommitTemplate)
}

// build stores the files of t, fills in the rest of it, and calls commit to publish it.
func (d *daemon) build(ctx context.Context, t actor.Template, tar io.Reader,
	commit func(ctx context.Context, t actor.Template, dropped []actor.PackID) error) (_ actor.Template, err error) {
	if t.Spec, err = instance.CompleteSpec(t.Spec); err != nil {
		return t, err
	}
	withTimeout := func(do func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(d.lifetime, registryTimeout)
		defer cancel()
		return do(ctx)
	}
	err = withTimeout(func(ctx context.Context) (err error) {
		t.UID, err = d.registry.BeginTemplate(ctx, t.Name, d.self.Holder)
		return err
	})
	if err != nil {
		return t, err
	}
	if t.Warm {
		t.Build = d.runtime.NewestBuild()
	}
	saved, err := d.runtime.BuildTemplate(ctx, t.UID, &t.Spec, tar)
	if err == nil {
		err = d.keepNewestBuild(ctx)
	}
	t.Root = saved.Root
	t.Lasting = saved.Lasting
	if err == nil {
		err = withTimeout(func(ctx context.Context) error { return commit(ctx, t, saved.Dropped) })
	}
	if err != nil {
		// This does nothing to a template that was published after all. If it
		// fails, the collector takes the packs once this node has stopped.
		_ = withTimeout(func(ctx context.Context) error { return d.registry.AbortTemplate(ctx, t.UID) })
		d.runtime.Drop(t.UID, true)
	}
	return t, err
}
