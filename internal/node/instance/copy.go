package instance

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// A copy reads pagesPerRead pages at a time, and has readsAtOnce reads in flight, which hides the round trips to the store.
const (
	pagesPerRead = 512
	readsAtOnce  = 8
)

// CopyTemplate stores a template's files and memory again, as packs of uid. The copy names no pack of the original.
func (rt *Runtime) CopyTemplate(ctx context.Context, uid actor.UID, t actor.Template) (SavedTemplate, error) {
	from, err := rt.Engine.Open(ctx, t.UID, t.Root)
	if err != nil {
		return SavedTemplate{}, err
	}
	defer from.Close()
	to, err := rt.Engine.Open(ctx, uid, actor.Root{})
	if err != nil {
		return SavedTemplate{}, err
	}
	defer to.Close()
	if err := copyImage(ctx, to, from); err != nil {
		return SavedTemplate{}, fmt.Errorf("read template %s: %w", t.Name, err)
	}
	saved, err := saveTemplate(ctx, cut{Cut: to.Cut(), lasting: t.Lasting})
	if err != nil || !onlyAgent(t.Spec) || from.Build() != rt.NewestBuild() {
		return saved, err
	}
	return rt.warmUp(ctx, uid, t.Spec, saved)
}

// CloneTemplate stores a checkpoint of uid that has a template's files and memory, and shares its packs.
func (rt *Runtime) CloneTemplate(ctx context.Context, uid actor.UID, t actor.Template) (SavedTemplate, error) {
	image, err := rt.Engine.Open(ctx, uid, t.Root)
	if err != nil {
		return SavedTemplate{}, err
	}
	defer image.Close()
	if err := copyKernel(ctx, image, image); err != nil {
		return SavedTemplate{}, err
	}
	return saveTemplate(ctx, cut{Cut: image.Cut(), lasting: t.Lasting})
}

// copyKernel gives the next cut of to the sandbox's state that from has, if any.
func copyKernel(ctx context.Context, to, from *checkpoint.Image) error {
	if from.Build() == "" {
		return nil
	}
	state, build, err := from.Kernel(ctx)
	if err == nil {
		to.SetKernel(state, build)
	}
	return err
}

func copyImage(ctx context.Context, to, from *checkpoint.Image) error {
	copying, ctx := errgroup.WithContext(ctx)
	copying.SetLimit(readsAtOnce)
	if err := copyKernel(ctx, to, from); err != nil {
		return err
	}
	for target, source := range map[*checkpoint.Space]*checkpoint.Space{to.Memory: from.Memory, to.Disk: from.Disk} {
		source.Extents(func(first, count uint32) {
			for page := first; page < first+count; page += pagesPerRead {
				copying.Go(func() error { return copyPages(ctx, target, source, page, min(pagesPerRead, first+count-page)) })
			}
		})
	}
	return copying.Wait()
}

func copyPages(ctx context.Context, to, from *checkpoint.Space, first, count uint32) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data := make([]byte, count*actor.PageSize)
	offset := int64(first) * actor.PageSize
	if err := from.ReadAt(data, offset); err != nil {
		return err
	}
	return to.WriteAt(data, offset)
}
