package readahead

import (
	"bytes"
	"context"
	"slices"
	"sync"
)

const (
	// windowBlocks is how many blocks are looked at together. journal/shared-files.md and journal/local-blocks.md compare sizes.
	windowBlocks = 64
	// folderMisses is how many folder blocks of one window show that a tree is being walked. A path's lookup seldom needs two.
	folderMisses = 2
	// fileMisses is how many small files of one window show that the others are likely to be read too.
	fileMisses = 3
	// smallFile is in blocks. A larger file has few neighbours, and the kernel reads ahead within it.
	smallFile = 16

	// maxNeighbours bounds the bytes that are read ahead between two drops. They are outside the guest's limit on memory.
	maxNeighbours = 128 << 20
	// These bound the index of small files to a few MiB, however the guest lays out its disk. maxTables is for each window.
	maxWindows = 32 << 10
	maxTables  = 16
)

// folderTail begins the last 12 bytes of a folder's block. It is an entry with no inode and no name, which holds the checksum.
var folderTail = []byte{0, 0, 0, 0, 12, 0, 0, 0xDE}

func isFolder(block []byte) bool { return bytes.HasPrefix(block[blockSize-12:], folderTail) }

// Neighbours reads folders and small files ahead of a guest that goes through a tree, whether or not it has done so before.
//
// ext4 reads one block of a folder, or one small file, at a time, and each is a round trip through FUSE. But it keeps
// related folders side by side, and the files of one folder too. So after a few misses in a window of blocks, we ask for the rest.
//
// A folder's block is known by its contents. A file's is not, and can be cached only through its inode. So we watch
// the inode tables as the kernel reads and writes them, and note which of their blocks have a small file in each window.
type Neighbours struct {
	ctx    context.Context
	cache  PageCache
	tables inodeTables

	mu      sync.Mutex // mu guards all that follows.
	windows map[uint32]*window
	files   []*file // These files have been read ahead since the last drop.
	bytes   int64   // bytes is how much has been read ahead since the last drop.
}

// A window is what is known of windowBlocks neighbouring blocks.
type window struct {
	tables []uint32 // These blocks of inode tables have had a small file which begins here

	// These count from the last drop.
	asked        uint64 // asked has a bit for each block that the kernel has read, or has been told to read.
	folderMisses int
	fileMisses   int
	searched     int // searched is how many of the tables have had their files read.
}

// NewNeighbours returns a Neighbours with an empty index. head has the image's superblock and the groups' descriptors,
// from block 0 on.
func NewNeighbours(ctx context.Context, cache PageCache, head []byte) *Neighbours {
	return &Neighbours{ctx: ctx, cache: cache, tables: findInodeTables(head), windows: map[uint32]*window{}}
}

// windowLocked returns the window of a block. If the index is full, the result is not part of it.
func (n *Neighbours) windowLocked(block uint32) *window {
	w := n.windows[block/windowBlocks]
	if w == nil {
		w = new(window)
		if len(n.windows) < maxWindows {
			n.windows[block/windowBlocks] = w
		}
	}
	return w
}

// ask notes a block of the window, and reports whether that is new.
func (w *window) ask(block uint32) bool {
	before := w.asked
	w.asked |= 1 << (block % windowBlocks)
	return w.asked != before
}

// NoteRead is told of each read that the kernel has made. It does not wait.
// It reports whether the read was of a file's data, and if so whether the kernel had read it or been told to before.
func (n *Neighbours) NoteRead(data []byte, off int64) (ofFile, asked bool) {
	first := uint32(off / blockSize)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.indexLocked(data, first) {
		return false, false
	}
	ofFolder := len(data) == blockSize && isFolder(data)
	w := n.windowLocked(first)
	if !w.ask(first) {
		return !ofFolder, true
	}
	hasRoom := n.bytes < maxNeighbours
	start := first - first%windowBlocks
	if ofFolder {
		w.folderMisses++
		if w.folderMisses == folderMisses && hasRoom {
			go n.readFolders(start)
		}
		return false, false
	}
	if len(data) > smallFile*blockSize || !hasRoom {
		return true, false
	}
	if len(w.tables) > 0 {
		w.fileMisses++
	}
	// The kernel may read some of a window's inodes only after its first files.
	if w.fileMisses >= fileMisses && w.searched < len(w.tables) {
		go n.readFiles(start, slices.Clone(w.tables[w.searched:]))
		w.searched = len(w.tables)
	}
	return true, false
}

// NoteWrite is told of each write that the kernel has made.
func (n *Neighbours) NoteWrite(data []byte, off int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.indexLocked(data, uint32(off/blockSize))
}

// expect says that the kernel is about to read a plan. Those reads are no misses: if they brought in their
// neighbours, a window that had once been read would look used for ever.
func (n *Neighbours) expect(plan *Plan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, block := range slices.Concat(plan.metadata, plan.data) {
		n.windowLocked(block).ask(block)
	}
}

// indexLocked notes the small files of any inode tables among some blocks. It reports whether there were tables.
func (n *Neighbours) indexLocked(data []byte, block uint32) (found bool) {
	for contents := range slices.Chunk(data, blockSize) {
		if _, ok := n.tables.firstInode(block); ok {
			found = true
			n.indexTableLocked(contents, block)
		}
		block++
	}
	return found
}

func (n *Neighbours) indexTableLocked(table []byte, block uint32) {
	for inode := range slices.Chunk(table, inodeSize) {
		e, ok := smallExtent(inode)
		if !ok {
			continue
		}
		w := n.windowLocked(e.first)
		if len(w.tables) < maxTables && !slices.Contains(w.tables, block) {
			w.tables = append(w.tables, block)
		}
	}
}

// readFolders reads the folders of the window that begins at start.
func (n *Neighbours) readFolders(start uint32) {
	blocks := map[uint32]uint32{}
	for block := start; block < start+windowBlocks; block++ {
		blocks[block] = block
	}
	plan := new(Plan)
	err := visit(n.ctx, n.cache.Source, blocks, func(block uint32, contents []byte) {
		// The first block of a large folder is its index, and has another tail. It is read when it is needed.
		if isFolder(contents) && n.claim(block) {
			plan.metadata = append(plan.metadata, block)
		}
	})
	if err == nil { // As in NewPlan, the kernel is asked only for what the source has just produced.
		slices.Sort(plan.metadata)
		n.read(plan)
	}
}

// readFiles reads the small files that begin in the window that begins at start. Their inodes are in the given blocks.
func (n *Neighbours) readFiles(start uint32, tables []uint32) {
	firstInodes := map[uint32]uint32{}
	for _, block := range tables {
		firstInodes[block], _ = n.tables.firstInode(block)
	}
	plan := new(Plan)
	err := visit(n.ctx, n.cache.Source, firstInodes, func(number uint32, table []byte) {
		for inode := range slices.Chunk(table, inodeSize) {
			e, isSmall := smallExtent(inode)
			if isSmall && e.first/windowBlocks == start/windowBlocks && n.claim(e.first) {
				plan.add(&file{fileID: fileID{number, le.Uint32(inode[offGeneration:])}}, e)
			}
			number++
		}
	})
	if err != nil {
		return
	}
	// As in NewPlan, the kernel is asked only for what the source has just produced.
	if n.cache.Source.Load(n.ctx, sortedSet(plan.data), func(uint32, []byte) error { return nil }) == nil {
		n.read(plan)
	}
}

// claim reports whether the caller is the first to ask for a block.
func (n *Neighbours) claim(block uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.windowLocked(block).ask(block)
}

// add has the plan read the whole of a file that has one extent.
func (p *Plan) add(f *file, e extent) {
	for i := range e.count {
		f.wanted = append(f.wanted, e.offset+i)
		p.data = append(p.data, e.first+i)
	}
	p.files = append(p.files, f)
}

// read counts a plan after it has started the reads, so that a Drop in between cannot leave pages that are not counted.
func (n *Neighbours) read(plan *Plan) {
	_ = plan.read(n.cache.Device, n.cache.Folder) // It fails only if the volume is closed.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files = append(n.files, plan.files...)
	n.bytes += int64(len(plan.metadata)+len(plan.data)) * blockSize
}

// Bytes returns the most that the page cache holds of what was read ahead. The kernel charges it to this process.
func (n *Neighbours) Bytes() int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.bytes
}

// Drop has the kernel evict the files that were read ahead and the device's cache of metadata, and starts afresh.
// It keeps the index, because the kernel may keep the inodes and so never read their tables again.
func (n *Neighbours) Drop() {
	n.mu.Lock()
	for number, w := range n.windows {
		*w = window{tables: w.tables}
		if len(w.tables) == 0 {
			delete(n.windows, number)
		}
	}
	files := n.files
	n.files = nil
	n.bytes = 0
	n.mu.Unlock()
	_ = Files{n.cache, files}.Evict(func(uint32) {}) // It fails only if the volume is closed.
}
