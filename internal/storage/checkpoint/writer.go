package checkpoint

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/buffer"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

const (
	// uploads is the most packs that one save has on their way to the store.
	uploads = 6
	// window is how many pages a save holds at a time, while it compresses them and adds them to its packs.
	window = pack.Size / pageSize
	// prefetchWindows is how far ahead of those it has the disk read the pages that have spilled.
	prefetchWindows = 2
	// A save that has passed largeSave caches no more of its packs that the store keeps on this machine. The kernel
	// could not keep them warm, so they would come no sooner from the cache, and the disk would take each byte twice.
	largeSave = 64 << 20
	// A pack of up to smallPack bytes is cached whole, even if the store keeps it on this machine, because its bytes
	// cost less than the file that its manifest needs anyway.
	smallPack = 512 << 10
	// minLargePacks is how many larger packs the smallest engine holds at once. One save can then fill one and upload two,
	// and still leave one for the others.
	minLargePacks = 4
)

// Each of packBuffers has room for a full pack and a large manifest.
var packBuffers = buffer.NewPool(pack.Size+256<<10, 2)

// A writer turns one save's pages into packs, uploads each as it fills, and tells the index where they went.
type writer struct {
	engine *Engine
	edit   *index.Editor
	next   *actor.PackID // next is the image's first unused name for a pack.
	salt   uint64        // salt is random, and gives this save a key of its own.

	ctx     context.Context // ctx ends when an upload fails.
	uploads *errgroup.Group

	open      *pack.Builder  // open is the pack that is being filled. It is nil between packs.
	free      func()         // free gives back the open pack's buffer.
	large     bool           // large is set if that buffer is one of packBuffers.
	serial    uint32         // serial is the open pack's serial in the index.
	root      actor.Root     // root locates the manifest, once the last pack has it.
	named     []actor.PackID // named lists every pack that has been started.
	bytes     int64          // bytes is the length of all the frames so far.
	borrows   bool           // borrows is set if the packs that are sealed from now on may use the store's reserve.
	storedAny atomic.Bool    // storedAny is set once the store has taken a pack.
}

func newWriter(ctx context.Context, e *Engine, edit *index.Editor, next *actor.PackID) *writer {
	var salt [8]byte
	rand.Read(salt[:])
	w := &writer{engine: e, edit: edit, next: next, salt: binary.LittleEndian.Uint64(salt[:])}
	w.uploads, w.ctx = errgroup.WithContext(ctx)
	w.uploads.SetLimit(min(cap(e.largePacks)/2, uploads))
	return w
}

// begin makes sure that a pack is open.
func (w *writer) begin() {
	if w.open != nil {
		return
	}
	w.start()
	w.serial = w.edit.AddPack(w.open.ID(), w.salt)
	w.edit.SetSize(w.open.Len())
}

// start opens a pack under the next name, and does not tell the index.
func (w *writer) start() {
	id := *w.next
	w.next.N++
	w.named = append(w.named, id)
	buf, free := buffer.Get(smallPack)
	w.open = pack.NewBuilder(w.engine.reader.Key, id, w.salt, buf)
	w.free = free
	w.large = false
}

// enlarge moves the open pack to one of packBuffers. It waits while the engine's saves hold as many as they may, so
// a slow store slows them down and takes no more RAM. A writer waits only while it has no such buffer open, and
// those that are being uploaded come back without its help. If the save fails meanwhile, the pack stays where it is.
func (w *writer) enlarge() {
	select {
	case w.engine.largePacks <- struct{}{}:
	case <-w.ctx.Done():
		return
	}
	buf, free := packBuffers.Get()
	w.open.MoveTo(buf)
	w.free()
	w.free = free
	w.large = true
}

// release gives back the place that a pack has had among the engine's large ones, if any.
func (w *writer) release(large bool) {
	if large {
		<-w.engine.largePacks
	}
}

// close gives back the buffer of a pack that a failed save has left open.
func (w *writer) close() {
	if w.open != nil {
		w.free()
		w.release(w.large)
	}
	w.open = nil
	w.free = nil
}

// add appends a frame.
func (w *writer) add(body pack.Body) index.Place {
	if w.open != nil && !w.open.Fits(body) {
		w.seal()
	}
	w.begin()
	if !w.large && w.open.LenWith(body) > smallPack {
		w.enlarge()
	}
	ref := w.open.Add(body)
	w.edit.SetSize(w.open.Len())
	w.bytes += int64(ref.Length)
	return index.Place{Serial: w.serial, Offset: ref.Offset, Length: ref.Length}
}

// writeLeaves stores the leaves that have changed, and returns the new branches. It leaves a pack open for the manifest.
func (w *writer) writeLeaves() [index.Spaces][]*index.Branch {
	branches := w.edit.WriteLeaves(func(data []byte) index.Place { return w.add(pack.Compress(data)) })
	w.begin()
	return branches
}

// addManifest ends the open pack with a manifest, and sets w.root.
func (w *writer) addManifest(m *manifest) error {
	// An actor whose head cannot be read could never wake again, so it is better that the save fails.
	data := m.encode()
	if _, err := decodeManifest(data); err != nil || len(data) > fetch.MaxManifest {
		return fmt.Errorf("its manifest, of %d bytes, could not be read back: %v", len(data), err)
	}
	w.root = w.open.AddRoot(pack.Compress(data))
	return nil
}

// seal starts to upload the open pack, if there is one. It waits while too many are on their way.
func (w *writer) seal() {
	b := w.open
	free := w.free
	large := w.large
	root := w.root
	if b == nil {
		return
	}
	w.open = nil
	w.free = nil
	ctx := store.Borrowing(w.ctx, w.borrows)
	local := w.engine.reader.Local
	uncached := w.engine.near(b.ID()) || w.bytes > largeSave && local != nil && local(b.ID())
	w.uploads.Go(func() error {
		defer w.release(large)
		if err := context.Cause(w.ctx); err != nil {
			free()
			return err
		}
		return w.upload(ctx, b, root, uncached, free)
	})
}

// upload puts a pack in the store, and in the disk cache meanwhile. root is zero unless the pack holds the manifest.
// If uncached is set, the cache takes only the manifest of a large pack.
// It calls free at the end, unless the cache's disk is stuck with the pack's buffer.
func (w *writer) upload(ctx context.Context, b *pack.Builder, root actor.Root, uncached bool, free func()) error {
	data := b.Finish()
	reader := w.engine.reader
	var caching sync.WaitGroup
	cacheKeepsData := false
	defer func() {
		if !cacheKeepsData {
			free()
		}
	}()
	off, n := 0, len(data)
	if n > smallPack && uncached {
		off, n = int(root.Offset), int(root.Length)
	}
	if n > 0 {
		file := reader.Disk.File(b.ID())
		caching.Go(func() { cacheKeepsData = file.Write(off, data[off:][:n]) })
	}
	span := tracing.StoreCall(w.ctx, "store put", len(data))
	err := reader.StoreOf(b.ID()).Put(ctx, b.ID(), data)
	span.End(err)
	caching.Wait()
	if err != nil {
		reader.Disk.Drop(b.ID().Owner, func(id actor.PackID) bool { return id == b.ID() })
		if w.ctx.Err() == nil {
			err = asStoreError(err)
		}
		return fmt.Errorf("put pack %v: %w", b.ID(), err)
	}
	w.storedAny.Store(true)
	w.engine.stored.Add(int64(len(data)))
	wait.NoteProgress(w.ctx)
	return nil
}

// A piece is some pages, ready to become a frame.
type piece struct {
	body  pack.Body
	pages []uint32
}

// write compresses pages and stores them, in the order given. It calls get concurrently for their bytes. Pages of zeros
// are taken out of the index instead. The error is that of get, or of an upload that has already failed.
func (w *writer) write(space index.Space, pages []uint32, get func(n uint32) ([]byte, error)) error {
	return w.writeSlow(space, pages, get, func([]uint32) {})
}

// writeSlow is write for pages that get may have to read from a disk. It passes them to prefetch some time before.
//
// Only one goroutine can add frames to the packs. So while that adds one half of a window, others compress the next.
func (w *writer) writeSlow(space index.Space, pages []uint32, get func(n uint32) ([]byte, error), prefetch func([]uint32)) error {
	encode := encodePages
	if space == index.Patches {
		encode = encodePatches
	}
	var ready, next encoded
	var encoding errgroup.Group
	prefetched := 0
	for start := 0; start < len(pages); start += window / 2 {
		if err := context.Cause(w.ctx); err != nil {
			return err
		}
		from, to := prefetched, min(start+prefetchWindows*window, len(pages))
		prefetched = to
		if start == 0 {
			prefetch(pages[from:to])
		} else {
			encoding.Go(func() error { prefetch(pages[from:to]); return nil })
		}
		next.begin(&encoding, pages[start:min(start+window/2, len(pages))], encode, get)
		w.addEncoded(space, ready)
		ready = encoded{}
		if err := encoding.Wait(); err != nil {
			return err
		}
		ready, next = next, encoded{}
	}
	w.addEncoded(space, ready)
	return nil
}

// encoded is some pages that are ready to be stored. Each list has an entry for each pack.FramePages of them.
type encoded struct {
	pieces [][]piece
	zeros  [][]uint32
}

// An encoder makes the pieces of up to pack.FramePages pages, and lists those that are zeros. It may use buf.
type encoder func(pages []uint32, get func(uint32) ([]byte, error), buf []byte) (pieces []piece, zeros []uint32, err error)

// begin starts to encode pages, in goroutines of g.
func (e *encoded) begin(g *errgroup.Group, pages []uint32, encode encoder, get func(uint32) ([]byte, error)) {
	groups := slices.Collect(slices.Chunk(pages, pack.FramePages))
	e.pieces = make([][]piece, len(groups))
	e.zeros = make([][]uint32, len(groups))
	workers := min(runtime.GOMAXPROCS(0), 8, (len(groups)+1)/2)
	for first := range workers {
		g.Go(func() (err error) {
			buf, free := buffer.Get(pack.FrameSize)
			defer free()
			for i := first; i < len(groups) && err == nil; i += workers {
				e.pieces[i], e.zeros[i], err = encode(groups[i], get, buf[:0])
			}
			return err
		})
	}
}

func (w *writer) addEncoded(space index.Space, e encoded) {
	w.clear(space, slices.Concat(e.zeros...))
	for _, p := range slices.Concat(e.pieces...) {
		place := w.add(p.body)
		for slot, n := range p.pages {
			w.edit.Set(space, n, index.Loc{Place: place, Slot: uint8(slot), Pages: uint8(len(p.pages))})
		}
	}
}

// clear turns pages into zeros.
func (w *writer) clear(space index.Space, pages []uint32) {
	for _, n := range pages {
		w.edit.Set(space, n, index.Loc{})
	}
}

// encodePages puts the pages that compress into one frame. Each of the others
// gets a frame to itself, so that it can be read without its neighbours.
//
// The shared frame takes the place of its first page. A file that does not compress usually ends in a page that does,
// and a read of that file then passes over no other's bytes.
func encodePages(pages []uint32, get func(uint32) ([]byte, error), buf []byte) (pieces []piece, zeros []uint32, err error) {
	var singles []piece // singles has a frame for every page that is not zeros.
	var together []uint32
	place := 0 // place is where in pieces the shared frame goes.
	for i, n := range pages {
		data, err := get(n)
		if err != nil {
			return nil, nil, err
		}
		if isZero(data) {
			zeros = append(zeros, n)
			continue
		}
		single := piece{pack.Raw(data), pages[i : i+1]}
		singles = append(singles, single)
		if pack.LooksRandom(data) {
			pieces = append(pieces, single)
			continue
		}
		if len(together) == 0 {
			place = len(pieces)
		}
		together = append(together, n)
		buf = append(buf, data...)
	}
	if body := pack.Compress(buf); body.Compressed() {
		return slices.Insert(pieces, place, piece{body, together}), zeros, nil
	}
	return singles, zeros, nil
}
