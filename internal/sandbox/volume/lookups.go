package volume

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/readahead"
	"github.com/torpor-dev/torpor/internal/support/buffer"
)

// The host waits for a block of metadata uninterruptibly, so a process that is killed meanwhile cannot die. On a read-only
// volume that others use too, nothing says whose read it is, and a living guest must never see a file's read fail.
//
// But most metadata is read only to open a file, and a sentry that cannot open a template's file opens its own copy.
// So those reads may be failed, whoever waits for them. The rest is the extent trees of regular files, which are read along
// with their data. We load such a tree with its inode and keep it, so that no read of it waits for the store.

// These values are judgements.
const (
	// lookupPatience is how long a read may wait before it is abandoned. A store that works answers far sooner.
	lookupPatience = 3 * time.Second
	// abandonFor covers the further reads that a killed process makes before its system call ends.
	abandonFor = 30 * time.Second
	// maxTreeBlocks bounds the trees that are kept, to 16 MiB. Only a file of more than four extents has one.
	maxTreeBlocks = 16 << 20 / blockSize
)

var errAbandoned = errors.New("the read was abandoned")

// AbandonLookups lets a killed process that is opening a file die, though the device does not answer. For a while, such reads fail
// if they are slow, and so do the opens that need them. That is no failure of the volume, which must be read-only.
func (v *Volume) AbandonLookups() {
	until := time.Now().Add(abandonFor)
	v.lookups.abandonUntil.Store(&until)
}

// lookups stands between the kernel and a read-only volume's guard. It learns what each block is for from the inodes that the kernel reads.
type lookups struct {
	Device
	holdsInodes func(block uint32) bool
	// abandonUntil may be nil. A read that began before it is abandoned if it is slow.
	abandonUntil atomic.Pointer[time.Time]

	mu sync.Mutex // mu guards all that follows.
	// early has the blocks of inodes that the kernel has used, and is nil once the volume is mounted.
	// They are not believed sooner, because the kernel may yet replay a journal over them.
	early map[uint32][]byte
	// forOpens has the other blocks that only an open reads. The value is true for a node of an extent tree.
	forOpens map[uint32]bool
	// trees has the blocks of regular files' extent trees.
	trees map[uint32][]byte
}

// newLookups takes the image's superblock and the groups' descriptors as head.
func newLookups(dev Device, head []byte) *lookups {
	return &lookups{
		Device:      dev,
		holdsInodes: readahead.HoldsInodes(head),
		early:       map[uint32][]byte{},
		forOpens:    map[uint32]bool{},
		trees:       map[uint32][]byte{},
	}
}

// mounted says that the image will not change any more.
func (l *lookups) mounted() {
	l.mu.Lock()
	early := l.early
	l.early = nil
	l.mu.Unlock()
	for block, contents := range early {
		l.learn(contents, block)
	}
}

func (l *lookups) WriteAt(p []byte, off int64) error {
	l.keepEarly(p, uint32(off/blockSize))
	return l.Device.WriteAt(p, off)
}

// keepEarly returns false, and does nothing, once the volume is mounted.
func (l *lookups) keepEarly(data []byte, block uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.early == nil {
		return false
	}
	for contents := range slices.Chunk(data, blockSize) {
		if l.holdsInodes(block) {
			l.early[block] = slices.Clone(contents)
		}
		block++
	}
	return true
}

func (l *lookups) ReadAt(p []byte, off int64) error {
	tree, onlyForOpens := l.classify(uint32(off/blockSize), len(p)/blockSize)
	if len(tree) == len(p) {
		copy(p, tree)
		return nil
	}
	if !onlyForOpens {
		return l.read(p, off)
	}

	// An abandoned read goes on, so it needs a buffer of its own.
	data, free := buffer.Get(len(p))
	began := time.Now()
	done := make(chan error, 1)
	go func() { done <- l.read(data, off) }()
	for {
		select {
		case err := <-done:
			copy(p, data)
			free()
			return err
		case <-time.After(lookupPatience):
			until := l.abandonUntil.Load()
			if until != nil && began.Before(*until) && len(done) == 0 {
				return errAbandoned
			}
		}
	}
}

// classify returns the first of some blocks if it is of a tree that is kept, and whether nothing but an open reads any of them.
func (l *lookups) classify(first uint32, count int) (tree []byte, onlyForOpens bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for block := first; block < first+uint32(count); block++ {
		_, found := l.forOpens[block]
		if !found && !l.holdsInodes(block) {
			return l.trees[first], false
		}
	}
	return nil, true
}

func (l *lookups) read(p []byte, off int64) error {
	if err := l.Device.ReadAt(p, off); err != nil {
		return err
	}
	first := uint32(off / blockSize)
	if l.keepEarly(p, first) {
		return nil
	}
	for i := range len(p) / blockSize {
		l.learn(p[i*blockSize:][:blockSize], first+uint32(i))
	}
	return nil
}

// learn takes note of the blocks that one block leads to.
func (l *lookups) learn(contents []byte, block uint32) {
	l.mu.Lock()
	isNode := l.forOpens[block]
	l.mu.Unlock()
	if isNode {
		l.noteForOpens(readahead.DecodeNode(contents))
	}
	if !l.holdsInodes(block) {
		return
	}
	for inode := range readahead.Inodes(contents) {
		if inode.Attributes != 0 {
			l.noteForOpens(readahead.Node{Leaf: true, Runs: []readahead.Run{{First: inode.Attributes, Count: 1}}})
		}
		if inode.Regular {
			l.keepTree(inode.Root)
		} else {
			l.noteForOpens(inode.Root)
		}
	}
}

func (l *lookups) noteForOpens(node readahead.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, run := range node.Runs {
		for i := range run.Count {
			l.forOpens[run.First+i] = !node.Leaf
		}
	}
}

// keepTree loads the nodes below one of a regular file's tree. It ignores an error, which has failed the whole volume.
func (l *lookups) keepTree(node readahead.Node) {
	if node.Leaf {
		return
	}
	for _, run := range node.Runs {
		l.mu.Lock()
		wanted := l.trees[run.First] == nil && len(l.trees) < maxTreeBlocks
		l.mu.Unlock()
		if !wanted {
			continue
		}
		contents := make([]byte, blockSize)
		if l.Device.ReadAt(contents, int64(run.First)*blockSize) != nil {
			return
		}
		l.mu.Lock()
		l.trees[run.First] = contents
		l.mu.Unlock()
		l.keepTree(readahead.DecodeNode(contents))
	}
}
