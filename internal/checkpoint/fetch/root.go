package fetch

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/store"
)

// MaxManifest is enough for terabytes of pages.
const MaxManifest = 64 << 20

// Manifest returns the decoded frame that root names.
func (r *Reader) Manifest(ctx context.Context, root actor.Root) ([]byte, error) {
	if root.Length > MaxManifest {
		return nil, fmt.Errorf("a manifest of %d bytes: %w", root.Length, actor.ErrDamaged)
	}
	frame := r.cachedManifest(root)
	r.CacheRead.Add(int64(len(frame)))
	if frame == nil {
		file := r.Disk.File(root.Pack)
		var err error
		where := []store.Range{{Off: int(root.Offset), N: int(root.Length)}}
		// No actor wakes from the store on a node that no server would answer: it could never save.
		frame, err = r.request(store.FromServer(ctx), root.Pack, where, func(data []byte) bool { return pack.Sum(data) == root.Sum })
		if err != nil {
			return nil, err
		}
		r.mu.Lock()
		r.landLocked([]fill{{file, int(root.Offset), frame}}, func() {})
		r.mu.Unlock()
	}
	return pack.Decode(frame, MaxManifest)
}

// HasManifest reports whether the disk cache has a sound copy of the frame that root names.
func (r *Reader) HasManifest(root actor.Root) bool {
	return root.Length <= MaxManifest && r.cachedManifest(root) != nil
}

func (r *Reader) cachedManifest(root actor.Root) []byte {
	frame := r.Disk.Read(root.Pack, int(root.Offset), int(root.Length))
	if frame == nil || pack.Sum(frame) != root.Sum {
		return nil
	}
	return frame
}
