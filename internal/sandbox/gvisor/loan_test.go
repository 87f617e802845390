package gvisor

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
	"github.com/torpor-dev/torpor/internal/sandbox/pager/sealed"
)

var loanSeed = flag.Uint64("loan-seed", 1, "the seed of the histories of guests that share memory")

// An origin is a checkpoint's memory, and the sealed file of it.
type origin struct {
	pages map[uint32][]byte
	file  *sealed.File
}

func newOrigin(t testing.TB, from image) *origin {
	o := &origin{pages: from.memory.clone().pages}
	end := int64(slices.Max(slices.Collect(maps.Keys(o.pages))) + 1)
	var err error
	o.file, err = sealed.Make(end*actor.PageSize, func(to io.WriterAt) (err error) {
		for page, data := range o.pages {
			if _, err = to.WriteAt(data, int64(page)*actor.PageSize); err != nil {
				break
			}
		}
		return err
	})
	check(t, err)
	t.Cleanup(o.file.Close)
	return o
}

// A lender offers one guest its origin's file. The file is complete once made gets nil.
type lender struct {
	origin *origin
	memory *ram
	made   chan error
}

func (l *lender) Offer(context.Context, []uint32) *pager.Loan {
	loan := &pager.Loan{Pages: map[uint32]uint64{}}
	for page, data := range l.memory.pages {
		if bytes.Equal(data, l.origin.pages[page]) {
			loan.Pages[page/64] |= 1 << (page % 64)
		}
	}
	loan.Await = func(ctx context.Context) (*sealed.File, error) {
		select {
		case err := <-l.made:
			return l.origin.file, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return loan
}

// A borrower is a guest with a loan, and what its heap should hold.
type borrower struct {
	*guest
	lender   *lender
	versions string
}

// borrow restores a guest with no working set. Its loan's file is not complete yet.
func (r *rig) borrow(from image, of *origin, versions string) *borrower {
	r.t.Helper()
	from.memory = from.memory.clone()
	from.memory.used = nil
	r.lender = &lender{origin: of, memory: from.memory.clone(), made: make(chan error, 1)}
	return &borrower{guest: r.restore(from), lender: r.lender, versions: versions}
}

// complete ends the making of the loan's file, unless that has ended.
func (b *borrower) complete(err error) {
	select {
	case b.lender.made <- err:
	default:
	}
}

// awaitLoan completes the file, and returns once the sentry has it.
func (b *borrower) awaitLoan() {
	b.complete(nil)
	eventually(b.rig.t, "the sentry has the loan", func() bool { return sentryHasFile(b.Sandbox, "shared-pages") })
	b.mu.Lock() // The call that hands it over holds the lock.
	defer b.mu.Unlock()
	check(b.rig.t, b.Err())
}

func (b *borrower) change(count, run int, seed uint32, how string) {
	b.rig.t.Helper()
	if got := b.do("versions"); got != b.versions {
		b.rig.t.Fatalf("the guest's record of its heap has the checksum %s, want %s", got, b.versions)
	}
	b.versions = b.do("change", count, run, seed, how)
}

var waysToWrite = []string{"store", "read", "readv", "zero", "mem", "futex", "sent", "protect", "lock", "free", "remap", "tmpfs", "trace"}

func TestEachWayToWriteABorrowedPageShowsInThatGuestAlone(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		g := r.boot()
		versions := g.do("mixed", 16)
		from := g.sleep()
		shared := newOrigin(t, from)
		bystander := r.borrow(from, shared, versions)
		bystander.awaitLoan()
		writer := r.borrow(from, shared, versions)
		writer.awaitLoan()
		writer.change(3000, 1, 99, "look")
		if lent := writer.Usage().Lent; lent < 12*mib {
			t.Fatalf("only %d bytes are still lent after a read of the heap", lent)
		}
		for i, how := range waysToWrite {
			writer.change(48, 4, uint32(i), how)
		}
		writer.do("verify", 1)
		bystander.do("verify", 1)
		r.lender = nil
		writer.cycle().do("verify", 1)
	})
}

func TestAGuestHoldsAndSavesNoPageThatItOnlyReads(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		g := r.boot()
		g.do("heap", 64, 1)
		from := g.sleep()
		b := r.borrow(from, newOrigin(t, from), "")
		b.do("read", 64, 1, 1) // The heap is mapped from the guest's own file before the loan comes.
		b.awaitLoan()
		b.do("verify", 1)
		check(t, b.Fill(t.Context()))
		b.do("write", 256, 1, 2)
		b.save()
		if usage := b.Usage(); usage.Present > 16*mib || usage.Lent < 56*mib || usage.Stored != 0 {
			t.Errorf("after reading 64 MiB and writing 1, the guest's memory is %+v", usage)
		}
		if written := b.Stats().Written; written < mib/2 || written > 8*mib {
			t.Errorf("the save wrote %d bytes", written)
		}
		b.memory.intercept(func(string) error { return errors.New("the store is away") })
		b.do("write", 16384, 1, 3)
		b.do("verify", 1)
		if faults := b.Stats().Faults; faults > 4000 { // The first 1,024 copy one page each.
			t.Errorf("to write all over 16,384 pages took %d faults", faults)
		}
	})
}

func TestBorrowedMemorySurvivesAnyHistory(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		random := rand.New(rand.NewPCG(*loanSeed, 5))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		r.sweepAfter = func() int { return 8 }
		dir := t.TempDir()

		// A checkpoint is one that some guest could be forked from, or rewound to.
		type checkpoint struct {
			image
			origin   *origin
			versions string
		}
		first := r.boot()
		versions := first.do("mixed", 24)
		from := first.sleep()
		checkpoints := []checkpoint{{from, newOrigin(t, from), versions}}
		start := func(c checkpoint) *borrower {
			b := r.borrow(c.image, c.origin, c.versions)
			if random.IntN(3) > 0 {
				b.awaitLoan()
			}
			return b
		}
		guests := []*borrower{start(checkpoints[0]), start(checkpoints[0]), start(checkpoints[0])}
		save := func(b *borrower) checkpoint { return checkpoint{b.save(), b.lender.origin, b.versions} }

		for range 10 * *cycles {
			at := random.IntN(len(guests))
			b := guests[at]
			step := pick("write", "write", "write", "write", "write", "write", "look", "process", "save", "lower", "fill", "fork", "move", "rewind")
			switch step {
			case "write":
				if random.IntN(4) == 0 {
					go b.complete(nil) // The loan comes in the middle of the writes.
				}
				b.change(64, 1<<random.IntN(5), random.Uint32(), pick(waysToWrite...))
			case "look":
				b.change(2000, 1, random.Uint32(), "look")
			case "process":
				b.do(pick("fork", "run"), "quit")
			case "save":
				checkpoints = append(checkpoints, save(b))
			case "lower":
				if where := pick(inRAM, dir, "nowhere"); where == "nowhere" {
					check(t, b.Freeze())
					b.save()
					check(t, b.Unload(t.Context()))
				} else {
					b.lower(where)
				}
				if random.IntN(2) == 0 {
					b.complete(nil)
				}
				b.thaw()
			case "fill":
				b.complete(errors.New("the file could not be made"))
				check(t, b.Fill(t.Context()))
			case "fork", "move":
				c := save(b)
				if step == "fork" {
					c.origin = newOrigin(t, c.image)
					checkpoints = append(checkpoints, c)
					at = random.IntN(len(guests))
				}
				guests[at].do("verify", 1)
				guests[at].Close()
				guests[at] = start(c)
			case "rewind":
				b.Close()
				guests[at] = start(checkpoints[random.IntN(len(checkpoints))])
			}
		}
		for _, b := range guests {
			b.change(1, 1, 0, "look")
			b.do("verify", 1)
			r.lender = nil
			b.cycle().do("verify", 1)
		}
	})
}

func sentryHasFile(s *Sandbox, name string) bool {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", s.sentry.pid))
	return slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return strings.Contains(target, name)
	})
}
