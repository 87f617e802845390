package checkpoint

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// SaveRebased is Save for a checkpoint that has the files of a template, as edit leaves them, and no memory.
// It has the request ids, the answers and the output of the cut's parent, and none of its pages.
//
// try is then given an image of that checkpoint, which it must close. If it passes a cut of that to keep, the checkpoint has that too.
//
// Preconditions: the cut has no changes but request ids. The template exists at the commit.
func (c *Cut) SaveRebased(ctx context.Context, fence actor.Fence, template actor.Root, edit func(disk *Space) error,
	try func(trial *Image, root actor.Root, keep func(*Cut) error) error) (Saved, error) {
	saved, _, err := c.saveInstead(ctx, fence, actor.Rewind{Root: template}, func(ctx context.Context, r *rewind) error {
		if err := edit(r.image.Disk); err != nil {
			return err
		}
		if err := r.carryOver(ctx); err != nil {
			return err
		}
		if err := r.save(ctx); err != nil {
			return err
		}
		root := r.image.parent.root
		trial, err := c.im.engine.Open(ctx, r.head.owner, root)
		if err != nil {
			return err
		}
		trial.next = r.image.next
		return try(trial, root, func(cut *Cut) error {
			r.image = trial
			return r.saveCut(ctx, cut)
		})
	})
	return saved, err
}

// carryOver gives the image all that the head remembers of the actor's requests and output.
func (r *rewind) carryOver(ctx context.Context) error {
	added := 0
	err := r.cut.im.Ledger.EachSaved(ctx, func(e actor.Entry) error {
		r.image.Ledger.Add(e)
		added++
		if added%undonePerSave == 0 {
			return r.save(ctx)
		}
		return nil
	}, func(seq actor.Seq, data []byte) error {
		r.image.Ledger.Keep(seq, data)
		return nil
	})
	if err != nil {
		return err
	}
	for _, e := range r.cut.entries {
		r.image.Ledger.Add(e)
	}
	if !r.head.foreign() {
		chunks, _ := r.head.output(ctx) // Old output is not worth a failure.
		r.image.AddOutput(guestlog.Since(guestlog.Position{}, chunks))
	}
	return nil
}
