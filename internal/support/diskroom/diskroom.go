// Package diskroom says how much of a file system each of Torpor's writers may fill.
//
// A node's cache, its spilled pages, a store and an etcd member may all share one disk. None of
// them knows of the others. Instead each stops at its own level of free space, and the one that can
// best do without stops first:
//
//	the cache       stops first, because it can be rebuilt
//	spilled pages   stop next, because they can be held in RAM, and a save needs room to get rid of them
//	packs           stop at the reserve
//	the reserve     is for what frees space or must not stop: deletions, vacuums, the store's metadata and the registry,
//	                and saves that free as much as they write
package diskroom

import "syscall"

// Disk is a file system at one moment, in bytes.
type Disk struct {
	Size, Free int64
	// Files and FreeFiles count its inodes. They are zero if it sets no limit to those.
	Files, FreeFiles uint64
}

// Of measures the file system that holds path.
func Of(path string) (Disk, error) {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(path, &fs); err != nil {
		return Disk{}, err
	}
	return diskOf(fs), nil
}

// OfFile measures the file system that holds an open file.
func OfFile(fd int) (Disk, error) {
	var fs syscall.Statfs_t
	if err := syscall.Fstatfs(fd, &fs); err != nil {
		return Disk{}, err
	}
	return diskOf(fs), nil
}

func diskOf(fs syscall.Statfs_t) Disk {
	return Disk{Size: int64(fs.Blocks) * fs.Bsize, Free: int64(fs.Bavail) * fs.Bsize, Files: fs.Files, FreeFiles: fs.Ffree}
}

// Reserve returns how much space packs must leave free.
//
// A vacuum copies one of a server's 128 volumes, so a hundredth of the disk is enough for it. The floor of
// 96 MiB is for a registry member, which allocates 18 MiB at a time, and for puts that are already on their way.
func (d Disk) Reserve() int64 {
	return max(d.Size/100, min(d.Size/8, 96<<20))
}

// LacksFiles reports whether the disk is down to its reserve of inodes. It then counts as having no bytes free.
// The bound is four times the segments that a small catalog has between two snapshots.
func (d Disk) LacksFiles() bool { return d.FreeFiles < min(d.Files/8, 1024) }

// ForPacks returns how many more bytes of packs the disk should be given. It is negative if the reserve is in use.
func (d Disk) ForPacks() int64 {
	if d.LacksFiles() {
		return -d.Reserve()
	}
	return d.Free - d.Reserve()
}

// Loan returns how much of the reserve a save may use for a moment, if it frees at least as much as it writes. The rest
// is enough for deletions and the registry.
func (d Disk) Loan() int64 {
	return d.Reserve() / 3
}

// NearlyFull reports whether saves should do extra work to free room. That work needs room itself, so it starts well
// before the reserve is reached.
func (d Disk) NearlyFull() bool {
	return d.ForPacks() < 2*d.Reserve()
}

// ForSpill is like ForPacks, for unsaved pages. Their level is halfway between that of the cache and that of the packs.
func (d Disk) ForSpill() int64 {
	return d.ForPacks() - d.cacheMargin()/2
}

// ForCache is like ForPacks, for the disk cache.
func (d Disk) ForCache() int64 {
	return d.ForPacks() - d.cacheMargin()
}

// cacheMargin is the room for what a store writes before the cache next measures the disk and shrinks. It is a
// judgement.
func (d Disk) cacheMargin() int64 {
	return min(d.Size/8, 1<<30)
}
