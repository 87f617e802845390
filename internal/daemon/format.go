package daemon

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// markFormatTimeout bounds what a store that takes no puts adds to a start. It is a judgement.
const markFormatTimeout = 5 * time.Second

const olderNodePoll = 250 * time.Millisecond

// askFormatTimeout is how long a list of the members waits for a process to say which format its program has. It is a judgement.
const askFormatTimeout = 2 * time.Second

// agreeOnFormat learns the cluster's format, or raises it, and records it in the store before the node saves anything in it.
// An earlier Torpor then refuses both the registry and the store.
func (d *daemon) agreeOnFormat(ctx context.Context) error {
	if err := d.awaitWritableFormat(ctx); err != nil {
		return err
	}
	marked := actor.WrittenFormat()
	d.markStoreFormat(ctx)
	stop := actor.WhenFormatRises(func() {
		if marked != actor.Format {
			d.markStoreFormat(d.lifetime)
		}
	})
	d.atExit(func() error {
		stop()
		return nil
	})
	return nil
}

// awaitWritableFormat raises a format that this program cannot write, once every older node has stopped.
// A node that stands alone has no other to wait for, so it always raises the format.
func (d *daemon) awaitWritableFormat(ctx context.Context) error {
	for told := ""; ; {
		format, err := d.registry.Format(ctx)
		if err != nil || format >= actor.PreviousFormat && len(d.Registry) > 0 {
			return err
		}
		older, err := d.registry.RaiseFormat(ctx, d.Name)
		if err != nil || older == "" {
			return err
		}
		if older != told {
			d.Log.Warn("this node waits until each node of an earlier format has stopped: stop them all", "one", older)
			told = older
		}
		_ = wait.Sleep(ctx, olderNodePoll) // If ctx has ended, the next try fails.
	}
}

// markStoreFormat only warns of a failure, because the node may be needed to delete actors. The next start tries again.
func (d *daemon) markStoreFormat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, markFormatTimeout)
	defer cancel()
	if err := store.MarkFormat(ctx, d.store); err != nil {
		d.Log.Warn("cannot record the format in the store", "error", err)
	}
}

// askFormats asks each member that pick accepts for its program's format. One that does not say in time counts as behind.
func (d *daemon) askFormats(ctx context.Context, members []actor.Member, timeout time.Duration, pick func(actor.Member) bool) {
	var asking errgroup.Group
	asking.SetLimit(512)
	for i, m := range members {
		if pick(m) && !m.IsWholeStore() {
			asking.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				members[i].Format, _ = d.Keys.FormatAt(ctx, m.Addr)
				return nil
			})
		}
	}
	_ = asking.Wait()
}

// membersAndRouters is membersAndStore, with the format of each process that answers, and the lone routers that it can learn of.
func (d *daemon) membersAndRouters(ctx context.Context) ([]actor.Member, error) {
	routers := make(chan []actor.Member, 1)
	go func() {
		known, _ := d.loneRouters(ctx, askFormatTimeout) // A node that does not answer is listed as down.
		routers <- known
	}()
	members, err := d.membersAndStore(ctx)
	d.askFormats(ctx, members, askFormatTimeout, func(m actor.Member) bool { return m.State != "down" })
	return append(members, <-routers...), err
}

// finishUpgrade raises the cluster's format to that of its programs, if they all have the same.
//
// Preconditions: ctx has a deadline.
func (d *daemon) finishUpgrade(ctx context.Context) error {
	members, err := d.membersAndStore(ctx)
	if err != nil {
		return err
	}
	missing, err := d.registry.Nodes().Missing(ctx)
	if err != nil {
		return err
	}
	// A process that is listed as down may only be slow, so each has most of the caller's time. The rest is for the answer.
	deadline, _ := ctx.Deadline()
	lastAsk := deadline.Add(-time.Until(deadline) / 4)
	d.askFormats(ctx, members, time.Until(lastAsk), func(m actor.Member) bool { return m.Addr != "" })
	routers, unheard := d.loneRouters(ctx, time.Until(lastAsk))
	newest, behind := actor.Behind(slices.Concat(members, missing, routers))
	if len(behind) > 0 {
		return actor.Errorf(actor.Conflict, "every process must first run a Torpor of format %d: %s", newest, strings.Join(behind, "; "))
	}
	if unheard != nil {
		return actor.Errorf(actor.NotDelivered, "it is not known which routers run (%v): try again", unheard)
	}
	if err := d.registry.SwitchFormat(ctx); err != nil {
		return err
	}
	return d.registry.AwaitCatalog(ctx, 0, true) // A rebuild must not bring the earlier format back.
}
