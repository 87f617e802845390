package volume

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
)

// slack is how far a file system may fall short of its device. ext4's tools leave out a last group
// of blocks that is too short for its own inode table, which has at most 8 MiB.
const slack = 16 << 20

// offLastBackup is the offset in block 0 of the field that names the group with the second backup of the superblock.
const offLastBackup = 1024 + 0x250

// ErrNotGrown means that Grow failed, and left the device as it was.
var ErrNotGrown = errors.New("the disk could not be grown")

// Grow makes the file system on dev fill size bytes, unless it does already. Files keep their inode numbers,
// so a sandbox that was saved with them open can be restored. The kernel cannot do this to a mounted
// file system of ours, because that has sparse_super2.
//
// The tools work on a draft, which reaches dev only once e2fsck has found it sound.
//
// Preconditions: dev is not attached.
func (h *Host) Grow(ctx context.Context, dev Device, size int64) error {
	head := make([]byte, blockSize)
	if err := dev.ReadAt(head, 0); err != nil {
		return err
	}
	if blocks := int64(binary.LittleEndian.Uint32(head[offBlockCount:])); blocks*blockSize > size-slack {
		return nil
	}
	d := &draft{under: dev, blocks: map[int64][]byte{}}
	hasLastBackup := binary.LittleEndian.Uint32(head[offLastBackup:]) != 0
	if err := h.resize(ctx, d, size, hasLastBackup); err != nil {
		return fmt.Errorf("%w: %w", ErrNotGrown, err)
	}
	for off, block := range d.blocks {
		if err := dev.WriteAt(block, off); err != nil {
			return err
		}
	}
	return nil
}

// resize replays the journal, grows the file system, and checks the result.
func (h *Host) resize(ctx context.Context, dev Device, size int64, hasLastBackup bool) error {
	v := h.newVolume(dev, size)
	defer v.Close()
	if err := v.bind(v.guard); err != nil {
		return v.rootCause(err)
	}
	check := []string{"e2fsck", "-f", "-n"}
	// Every checkpoint is of a mounted file system, which resize2fs refuses.
	steps := [][]string{{"e2fsck", "-p", "-E", "journal_only"}}
	// resize2fs gives a small file system a backup in its last group, and frees a block too many when it next moves that.
	// So the backup is dropped first. The check before that makes sure that e2fsck repairs nothing else.
	repair := []string{"e2fsck", "-f", "-y"}
	if hasLastBackup {
		steps = append(steps, check, []string{"debugfs", "-w", "-R", "ssv backup_bgs[1] 0"}, repair)
	}
	for _, args := range append(steps, []string{"resize2fs", "-f"}, check) {
		program, err := findTool(args[0])
		if err != nil {
			return err
		}
		cmd := exec.CommandContext(ctx, program, append(slices.Clone(args[1:]), "/dev/fd/3")...)
		// Without the first variable, resize2fs writes zeros over every new inode table.
		cmd.Env = []string{"RESIZE2FS_FORCE_LAZY_ITABLE_INIT=1", "E2FSCK_CONFIG=/dev/null"}
		cmd.ExtraFiles = append(cmd.ExtraFiles, v.loop)
		out, err := cmd.CombinedOutput()
		repaired := slices.Equal(args, repair) && cmd.ProcessState.ExitCode() == 1
		if err != nil && !repaired {
			return v.rootCause(fmt.Errorf("%s: %w: %.1000s", args[0], errors.Join(err, ctx.Err()), bytes.TrimSpace(out)))
		}
	}
	return v.rootCause(v.loop.Sync())
}

// draft is a Device that keeps its changes to another in RAM.
type draft struct {
	under Device

	mu     sync.Mutex
	blocks map[int64][]byte // blocks has the changed blocks, by offset.
}

var zeroBlock = make([]byte, blockSize)

func (d *draft) ReadAt(p []byte, off int64) error {
	if err := d.under.ReadAt(p, off); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := int64(0); i < int64(len(p)); i += blockSize {
		copy(p[i:], d.blocks[off+i])
	}
	return nil
}

func (d *draft) WriteAt(p []byte, off int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for block := range slices.Chunk(p, blockSize) {
		if bytes.Equal(block, zeroBlock) {
			d.blocks[off] = zeroBlock
		} else {
			d.blocks[off] = bytes.Clone(block)
		}
		off += blockSize
	}
	return nil
}

func (d *draft) Discard(off, n int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for end := off + n; off < end; off += blockSize {
		d.blocks[off] = zeroBlock
	}
	return nil
}
