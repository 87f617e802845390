package daemon

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

// These are judgements.
const (
	copyTimeout  = 30 * time.Minute
	copiesAtOnce = 2
)

// copier makes owners' copies of templates.
type copier struct {
	d       *daemon
	flights singleflight.Group
	// running has a value for each copy that is being stored.
	running chan struct{}
}

// copy returns once a copy exists. The work goes on if ctx ends, so that a client which tries again finds it done.
func (c *copier) copy(ctx context.Context, needed registry.CopyNeeded) error {
	done := c.flights.DoChan(needed.Key(), func() (any, error) {
		ctx, cancel := context.WithTimeout(c.d.lifetime, copyTimeout)
		defer cancel()
		return nil, c.d.registry.Templates().MakeCopy(ctx, needed, c.d.self.Holder, func(uid actor.UID) (actor.Template, []actor.PackID, error) {
			return c.store(ctx, uid, needed.Source)
		})
	})
	select {
	case <-ctx.Done():
		return needed.Unwrap()
	case result := <-done:
		if result.Err != nil {
			return actor.Errorf(actor.NotDelivered, "template %q could not be copied for this owner (%v): try again", needed.Source.Name, result.Err)
		}
		return nil
	}
}

func (c *copier) store(ctx context.Context, uid actor.UID, source actor.Template) (actor.Template, []actor.PackID, error) {
	if c.d.runtime == nil {
		return actor.Template{}, nil, errors.New("this node has no sandboxes")
	}
	c.running <- struct{}{}
	defer func() { <-c.running }()
	saved, err := c.d.runtime.CopyTemplate(ctx, uid, source)
	t := actor.Template{Spec: source.Spec, Root: saved.Root, Build: source.Build, Lasting: saved.Lasting, Created: time.Now().UTC()}
	t.Split = source.Split
	return t, saved.Dropped, err
}

// parentFor returns the template that a new one starts from. If that is another owner's, it may first have to be copied.
func (c *copier) parentFor(ctx context.Context, name string, req actor.TemplateRequest) (actor.Template, error) {
	for {
		asking, cancel := context.WithTimeout(ctx, registryTimeout)
		parent, err := c.d.registry.Templates().ParentFor(asking, name, req.From, req.FromID)
		cancel()
		needed, ok := errors.AsType[*registry.CopyNeeded](err)
		if !ok {
			return parent, err
		}
		if err := c.copy(ctx, *needed); err != nil {
			return parent, err
		}
	}
}
