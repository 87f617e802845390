package builder

import (
	"context"
	"fmt"

	"github.com/torpor-dev/torpor/internal/agent/step"
)

// Mount is one of a command's step.Mounts, with the files that it begins with.
type Mount struct {
	step.Mount
	// Input is zero for an empty folder.
	Input
	// Cache, if it is set, names the files that the last command with such a mount left in it. They take the place of Input.
	// They are an upload, and so are bounded with the rest of the build cache.
	Cache string
	// IsSecret keeps Files out of the step's key.
	IsSecret bool
}

func (m Mount) cacheKey() string { return "mount " + m.Cache }

// inputOf returns the files that a mount begins with.
func (b *build) inputOf(ctx context.Context, m Mount) (Input, error) {
	if m.Cache == "" || b.NoCache && !b.filledCaches[m.Cache] {
		return m.Input, nil
	}
	found, err := b.findStep(ctx, b.uploadName(m.cacheKey(), b.agent))
	if err != nil || len(found) == 0 {
		return m.Input, err
	}
	cache := Uploaded(m.cacheKey(), "")
	b.built[cache] = found[0]
	return Input{From: cache, Selection: step.Selection{Sources: []string{UploadFolder}}}, nil
}

// endMounts keeps what a command has left in its caches, and takes all of its mounts' files out of the build's actor.
func (b *build) endMounts(ctx context.Context, mounts []Mount) (step.Result, error) {
	for i, m := range mounts {
		if m.Cache == "" || m.ReadOnly {
			continue
		}
		packed, err := b.pack(ctx, step.Selection{Sources: []string{step.MountFolder(i)}})
		if err == nil {
			err = b.upload(ctx, m.cacheKey(), "The cache mount "+m.Target, packed)
			packed.Close()
		}
		if err != nil { // A command must work with any cache, so the next one only takes longer.
			fmt.Fprintf(b.Log, "==> The cache mount %s was not kept: %v\n", m.Target, err)
			continue
		}
		b.filledCaches[m.Cache] = true
	}
	return b.run(ctx, step.Op{DropMounts: true}, nil)
}
