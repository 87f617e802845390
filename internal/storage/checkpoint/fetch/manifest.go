package fetch

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// MaxManifest bounds the size of a manifest. It is enough for terabytes of pages.
const MaxManifest = 64 << 20

// Manifest returns the decoded frame that root names.
func (r *Reader) Manifest(ctx context.Context, root actor.Root) ([]byte, error) {
	if root.Length > MaxManifest {
		return nil, fmt.Errorf("a manifest of %d bytes: %w", root.Length, actor.ErrDamaged)
	}
	if err := pack.CheckRoot(root); err != nil {
		return nil, err
	}
	frame := r.cachedManifest(root)
	if frame != nil {
		r.CacheRead.Add(int64(root.Length))
		return pack.Decode(frame, MaxManifest)
	}
	file := r.Disk.File(root.Pack)
	where := []store.Range{{Off: int(root.Offset), N: int(root.Length)}}
	// A server must answer this read, even if its files are on this machine. An actor that woke on a node which no
	// server answers could never save.
	stored, err := r.request(store.FromServer(ctx), root.Pack, where, func(stored []byte) bool {
		frame = r.Key.OpenManifest(root, stored)
		return frame != nil
	})
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	r.writeCacheLocked([]cacheWrite{{file: file, off: int(root.Offset), data: stored}}, 0, func() {})
	r.mu.Unlock()
	return pack.Decode(frame, MaxManifest)
}

// HasManifest reports whether the disk cache has an intact copy of the frame that root names.
func (r *Reader) HasManifest(root actor.Root) bool {
	return root.Length <= MaxManifest && r.cachedManifest(root) != nil
}

func (r *Reader) cachedManifest(root actor.Root) []byte {
	return r.Key.OpenManifest(root, r.Disk.Read(root.Pack, int(root.Offset), int(root.Length)))
}
