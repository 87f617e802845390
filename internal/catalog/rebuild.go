package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// ErrInUse means that the catalog has a live writer, which belongs to another registry.
var ErrInUse = errors.New("the store is in use, by a node that has another registry: stop that node, or give this one a store of its own")

// serverWait is how long a rebuild waits for a store server that does not answer. It is a judgement.
const serverWait = 15 * time.Second

// Rebuild is one rebuild of a registry from a catalog.
type Rebuild struct {
	Catalog
	// Registry comes from registry.ConnectToRebuild. It is of no use once it has been rebuilt.
	Registry *registry.Registry
	// AcceptLoss rebuilds from the last revision before a broken part of the catalog, and without any server that does not answer.
	AcceptLoss bool
	// Whole is passed on in the registry.Source.
	Whole bool
	// Without has the names or addresses of the store servers that the operator knows to be absent.
	Without []string
	// FindServers, if set, gives the store all the servers that may have a part of the catalog, and reports whether they have changed.
	FindServers func(context.Context) (changed bool, err error)
	// Silent, if set, returns the servers that the operator's configuration names, and that FindServers has not heard from.
	// Heard, if set, names those that it has.
	Silent func() []actor.StoreServer
	Heard  func() []string
	// Locate is passed on in the registry.Source.
	Locate func(recorded []actor.StoreServer) func(actor.StoreServer) actor.StoreServer
	// Loaded, if set, is called once the registry has its keys, and so the whole list of store servers.
	Loaded func(context.Context) error
	Log    *slog.Logger

	// Tests lower these, and a founding raises ServerWait. Zero means the constant of the same name.
	partBytes   int
	InquiryWait time.Duration
	ServerWait  time.Duration
}

// Report says what a rebuild has done.
type Report struct {
	registry.Contents
	// Generation is the one that the rebuild has begun.
	Generation uint64 `json:"generation"`
	// Broken, if set, is the damage for which AcceptLoss gave up the end of the catalog.
	Broken string `json:"broken,omitempty"`
}

// quorum lets the catalog be listed only if every server that could have a part of it answers.
// Those that do answer may have old disks, and a new generation would put an end to whatever the others have.
func (b Rebuild) quorum() store.Quorum {
	if b.AcceptLoss {
		return store.Quorum{}
	}
	return store.Quorum{HearAll: true, Without: b.Without}
}

// AwaitServers gives the store's servers some time to answer, since they may have been started a moment ago. It needs no Key.
func (b Rebuild) AwaitServers(ctx context.Context) error {
	b.Catalog = b.under(b.quorum())
	for began := time.Now(); ; wait.Sleep(ctx, retryEvery) {
		_, err := b.list(ctx)
		// A server that has only just answered may know of others.
		changed, findErr := b.findServers(ctx)
		if !errors.Is(err, store.ErrUnheard) {
			err = errors.Join(err, b.checkNamed(ctx))
		}
		// Too few answer if the catalog has moved to servers that no list has, and that have yet to announce themselves.
		mayPass := errors.Is(err, store.ErrUnheard) || errors.Is(err, replica.ErrTooFew)
		switch {
		case findErr != nil:
			return findErr
		case changed:
		case !mayPass || time.Since(began) >= cmp.Or(b.ServerWait, serverWait):
			return err
		}
	}
}

// checkNamed returns store.ErrUnheard if a server that the operator has named is silent, and has not been excused.
// A listing does without servers that are far down its order, but a list that is too long could push the holders down there.
func (b Rebuild) checkNamed(ctx context.Context) error {
	if b.Silent == nil {
		return nil
	}
	var names []string
	for _, s := range b.Silent() {
		if b.quorum().MustHear(s) {
			names = append(names, s.Name+" at "+s.Addr)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the join file names %s", store.ErrUnheard, strings.Join(names, ", "))
}

func (b Rebuild) findServers(ctx context.Context) (changed bool, err error) {
	if b.FindServers == nil {
		return false, nil
	}
	return b.FindServers(ctx)
}

// Needed returns why the registry must be rebuilt, or "" if it need not be. The error may be store.ErrUnheard.
func (b Rebuild) Needed(ctx context.Context) (why string, err error) {
	b.Catalog = b.under(b.quorum())
	if err := b.AwaitServers(ctx); err != nil {
		return "", err
	}
	return b.needed(ctx)
}

func (b Rebuild) needed(ctx context.Context) (why string, err error) {
	if b.Registry.HalfRebuilt() {
		return "an earlier rebuild did not finish", nil
	}
	err = b.Check(ctx, b.Registry)
	if errors.Is(err, ErrBehind) || errors.Is(err, ErrStoreBehind) && b.AcceptLoss {
		return err.Error(), nil
	}
	return "", err
}

// CheckSource returns nil if Run could read the whole catalog. It needs no Registry.
func (b Rebuild) CheckSource(ctx context.Context) error {
	b.Catalog = b.under(b.quorum())
	if err := b.AwaitServers(ctx); err != nil {
		return err
	}
	_, err := b.readAll(ctx, false)
	return err
}

// RunIfNeeded calls Run if Needed gives a reason. A process that owns all of the registry's members calls it at its start.
func (b Rebuild) RunIfNeeded(ctx context.Context) error {
	why, err := b.needed(ctx) // A start that needs no rebuild bears the loss of a server.
	if err != nil || why == "" {
		return err
	}
	b.Log.Warn("rebuilding the registry from the store", "reason", why)
	report, err := b.Run(ctx)
	if errors.Is(err, ErrBroken) || errors.Is(err, store.ErrUnheard) {
		err = fmt.Errorf("%w\nSee `torpor registry rebuild --help`", err)
	}
	if err != nil {
		return fmt.Errorf("rebuild the registry from the store: %w", err)
	}
	b.Log.Warn("the registry has been rebuilt, and every actor's count of rollbacks has risen",
		"actors", report.Actors, "templates", report.Templates, "generation", report.Generation)
	return nil
}

// Run replaces the registry's contents with the catalog's, in a new generation. It reads no pack. It changes nothing in the
// registry until it has read the whole catalog. If it is interrupted at any step, it can be run again.
// The error may be ErrNone, ErrForeign, ErrBroken, ErrInUse or store.ErrUnheard.
func (b Rebuild) Run(ctx context.Context) (report Report, err error) {
	b.Catalog = b.under(b.quorum())
	b.impatient = b.AcceptLoss
	if err := b.AwaitServers(ctx); err != nil {
		return Report{}, err
	}
	end, err := FindEnd(ctx, b.Store, b.Key)
	if err != nil {
		return Report{}, err
	}
	found, err := b.Read(ctx)
	if errors.Is(err, ErrBroken) && found != nil && b.AcceptLoss {
		report.Broken = err.Error()
	} else if err != nil {
		return Report{}, err
	}
	if err := b.inquire(ctx, found.Generation, nil); err != nil {
		return Report{}, err
	}
	wait.Sleep(ctx, cmp.Or(b.InquiryWait, InquiryWait))
	// That wait has also given servers the time to announce themselves.
	if changed, err := b.findServers(ctx); err != nil {
		return Report{}, err
	} else if changed {
		return b.Run(ctx)
	}
	if err := b.checkUnchanged(ctx, end, ErrInUse); err != nil {
		return Report{}, err
	}

	// An earlier rebuild may have left objects, so its generation is not used again.
	state, err := b.Registry.Catalog().State(ctx)
	if err != nil {
		return Report{}, err
	}
	taken, err := b.highestTaken(ctx, store.Object{})
	if err != nil {
		return Report{}, err
	}
	report.Generation = max(end.Generation, state.Generation, taken) + 1
	if report.Generation > maxGeneration {
		return Report{}, fmt.Errorf("a store allows %d rebuilds, and this one has had them all", maxGeneration-1)
	}

	var saved snapshot
	var earlierGaps []storelist.Gap
	save := func(ctx context.Context) (revision int64, err error) {
		if earlierGaps, err = b.Registry.Stores().Gaps(ctx); err != nil {
			return 0, err
		}
		saved, err = b.save(ctx, found.Generation, report.Generation)
		return saved.revision, err
	}
	source := registry.Source{
		Cluster:    found.Cluster,
		Generation: report.Generation,
		Each:       found.Each,
		Locate:     b.Locate,
		Without:    b.Without,
		AcceptLoss: b.AcceptLoss,
		Whole:      b.Whole,
		Close:      func(ctx context.Context) error { return b.close(ctx, end, found.Generation, report.Generation) },
		Save:       save,
	}
	if b.Registry.HalfRebuilt() && !b.AcceptLoss { // With AcceptLoss, a later generation than the one that was read may have served.
		source.Unused = report.Generation - found.Generation - 1
	}
	if report.Contents, err = b.Registry.Rebuild(ctx, source); err != nil {
		return Report{}, err
	}
	if b.hasServers() { // The nodes then need no second word on the servers that this rebuild has done without.
		if err := b.Registry.NewVoucher().VouchForAll(ctx); err != nil {
			b.Log.Warn("the first node to start will wait for all of the catalog's servers", "error", err)
		}
	}
	if err := b.prune(ctx, saved, earlierGaps...); err != nil {
		b.Log.Warn("the old catalog stays in the store until the next snapshot", "error", err)
	}
	return report, nil
}

// inquire asks any writer of a generation to put a segment. See Writer.answerInquiries.
// The inquiry takes the place of any other, and holds the asker's name, if that is given.
func (b Rebuild) inquire(ctx context.Context, generation uint64, asker []byte) error {
	if !findsInquiries(b.Store) {
		return nil
	}
	err := store.DeleteObject(ctx, b.Store, inquiry(generation))
	if err == nil {
		err = store.PutObject(ctx, b.Store, inquiry(generation), asker)
	}
	if err != nil {
		return fmt.Errorf("ask whether the store is in use: %w", err)
	}
	return nil
}

// checkUnchanged returns the error moved if the catalog no longer ends where it did.
func (b Rebuild) checkUnchanged(ctx context.Context, end End, moved error) error {
	now, err := FindEnd(ctx, b.Store, b.Key)
	if err == nil && now != end {
		return moved
	}
	return err
}

// errRival means that two rebuilds, of two registries, have run at once.
var errRival = errors.New("another registry is being rebuilt from this store: stop one of the two, and run the other's rebuild again")

// bid makes a generation this rebuild's alone, so that no name in it is put twice. Store servers would not refuse that.
// It puts an object with a random name and then looks for others, so of two rebuilds at least one sees the other.
func (b Rebuild) bid(ctx context.Context, generation uint64) error {
	own := store.Object{Kind: kindClosure, Number: numberOf(generation, 1+rand.Uint64N(1<<claimBits-1))}
	if err := store.PutObject(ctx, b.Store, own, nil); err != nil {
		return fmt.Errorf("bid for generation %d: %w", generation, err)
	}
	taken, err := b.highestTaken(ctx, own)
	if err == nil && taken >= generation {
		return errRival
	}
	return err
}

// highestTaken returns the highest generation that has a closure, or a bid other than own.
func (b Rebuild) highestTaken(ctx context.Context, own store.Object) (generation uint64, err error) {
	objects, err := b.Store.Objects(ctx)
	for _, o := range objects {
		if o.Kind == kindClosure && o != own {
			generation = max(generation, generationOf(o))
		}
	}
	return generation, err
}

// recordGap lets a store server that this rebuild has not heard from find out whether it has more of the catalog.
func (b Rebuild) recordGap(ctx context.Context, read, generation uint64) error {
	if b.Heard == nil {
		return nil // The store is a folder or a bucket.
	}
	objects, err := b.list(ctx)
	if err != nil {
		return err
	}
	gap := storelist.Gap{Before: numberOf(generation, 0), Heard: b.Heard()}
	for _, o := range objects {
		if generationOf(o) == read {
			gap.After = max(gap.After, o.Number)
		}
	}
	return b.Registry.Stores().RecordGap(ctx, gap)
}

// close ends the generation that was read.
func (b Rebuild) close(ctx context.Context, end End, read, generation uint64) error {
	if b.Loaded != nil {
		if err := b.Loaded(ctx); err != nil {
			return err
		}
	}
	// A writer that still runs raises its mark no more once its closure is in the store. So the look that follows misses nothing.
	// The generations after the one that was read are those of other rebuilds, which may yet finish.
	for earlier := read; earlier < generation; earlier++ {
		if err := store.PutObject(ctx, b.Store, closure(earlier), nil); err != nil {
			return fmt.Errorf("end generation %d: %w", earlier, err)
		}
	}
	if err := b.bid(ctx, generation); err != nil {
		return err
	}
	moved := errors.New("the store has more of the catalog than was read: stop any node that still runs, and run the rebuild again")
	return b.checkUnchanged(ctx, end, moved)
}

// save puts the first snapshot of a new generation. From then on, the store is that generation's.
func (b Rebuild) save(ctx context.Context, read, generation uint64) (snapshot, error) {
	if err := b.recordGap(ctx, read, generation); err != nil {
		return snapshot{}, err
	}
	out := &output{
		Catalog:    b.Catalog,
		reg:        b.Registry,
		log:        b.Log,
		generation: generation,
		partBytes:  cmp.Or(b.partBytes, partBytes),
	}
	return out.writeSnapshot(ctx)
}
