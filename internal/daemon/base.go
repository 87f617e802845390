package daemon

import (
	"context"
	"io"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/template/base"
)

const (
	// renewEvery is how often a node looks whether an upgrade has ended. Nearly every look asks only its own list of the nodes.
	renewEvery = 2 * time.Second
	// renewRetry spaces out the tries, each of which keeps a few processors busy for seconds.
	renewRetry = 5 * time.Minute
)

// buildBase makes a ready template.
func (d *daemon) buildBase(ctx context.Context, name string, spec actor.Spec, tar io.Reader) (actor.Template, error) {
	return d.build(ctx, readyMade(name, spec), tar)
}

func readyMade(name string, spec actor.Spec) templateBuild {
	from := actor.Provenance{Source: base.FilesName(name)}
	return templateBuild{Template: actor.Template{Name: name, Spec: spec, Ready: true, Provenance: from}}
}

// renewBase gives a ready template its warm start back, once every node has the same newest sandbox build.
// Until then, its new actors boot its files. One node does this, and only to a template that Torpor itself made.
func (d *daemon) renewBase(ctx context.Context, name string) {
	interval := renewEvery
	for wait.Sleep(ctx, interval) == nil {
		if !d.base.Offers(name) || !d.leadsRenewal() {
			continue
		}
		err := d.renewBaseOnce(ctx, name)
		if err == nil || ctx.Err() != nil {
			return
		}
		d.Log.Warn("could not renew a template", "template", name, "error", err)
		interval = renewRetry
	}
}

// leadsRenewal reports whether all live nodes boot on one build, and this node is the first of them by name.
func (d *daemon) leadsRenewal() bool {
	for _, n := range d.router.Nodes() {
		if n.Build != d.self.Build || n.Node < d.self.Node {
			return false
		}
	}
	return true
}

// renewBaseOnce makes a ready template again, unless it is missing, is a user's own, or is on the newest build already.
func (d *daemon) renewBaseOnce(ctx context.Context, name string) error {
	old, err := d.registry.Templates().Get(ctx, name)
	if actor.CodeOf(err) == actor.NotFound {
		return nil
	}
	if err != nil || !old.Ready || old.Build == d.self.Build {
		return err
	}
	files, err := d.base.Open(ctx, name)
	if err != nil {
		return err
	}
	defer files.Close()
	d.Log.Info("making a template again, on the newest sandbox build", "template", name)
	fresh := readyMade(name, base.SpecOf(name))
	fresh.mayReplace = func(current actor.Template) error {
		if current.UID != old.UID {
			return actor.Errorf(actor.Conflict, "template %q changed while it was being made again", name)
		}
		return nil
	}
	_, err = d.build(ctx, fresh, files)
	return err
}
