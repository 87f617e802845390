package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
)

// ForgetMemory empties the memory and the kernel's state, and keeps the disk, the ledger and the output.
// It does no I/O. The next save succeeds even if all that was stored of the memory and the kernel is damaged.
//
// Preconditions: no sandbox uses the image's memory.
func (im *Image) ForgetMemory() error {
	if err := im.Memory.Discard(0, pageSize<<32); err != nil {
		return err
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	im.top.kernel = &kernelState{}
	im.top.memoryForgotten = true
	return nil
}

// withoutMemory returns the checkpoint that a save builds on after ForgetMemory.
func (s *storedCheckpoint) withoutMemory(ctx context.Context) (*storedCheckpoint, error) {
	kernel := s.index.Branches[index.Kernel]
	output := s.index.From(index.Kernel, outputGroup)
	dropped := slices.Concat(s.index.Branches[index.Memory], s.index.Branches[index.Patches], kernel[:len(kernel)-len(output)])
	kept := s.index.Branches
	kept[index.Memory] = nil
	kept[index.Patches] = nil
	kept[index.Kernel] = output

	// The table of packs says how many live bytes each pack has, and the dropped leaves say how many to subtract. If one
	// of those is damaged, the kept leaves say how many are left.
	err := s.readLeaves(ctx, dropped)
	if errors.Is(err, actor.ErrDamaged) || errors.Is(err, fetch.ErrColdTier) {
		err = s.readLeaves(ctx, slices.Concat(kept[:]...))
	}
	if err != nil {
		return nil, fmt.Errorf("read the index: %w", err)
	}
	bare := *s
	bare.index = s.index.Split(kept, dropped)
	bare.build = ""
	bare.kernelSize = 0
	bare.used[index.Memory] = workset.History{}
	return &bare, nil
}
