package repair

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// While packs are being deleted, a server frees them by punching holes, which copies nothing. A hole takes no space, but
// it counts towards a volume's 32 GiB. So a volume is still vacuumed once it is nearly all holes, or nearly too long.
// The numbers are judgements, and journal/edit-bytes.md has what they cost.
const (
	holesPerByte = 7        // holesPerByte is how many bytes of holes a volume may have for each byte that it holds.
	minHoles     = 32 << 20 // A volume is not vacuumed for fewer bytes of holes than this.
	longVolume   = 24 << 30 // A longer volume than this is vacuumed as if its holes were garbage.
)

// tooSparse reports whether a volume is worth a vacuum for its holes.
//
// Preconditions: v is a result of WithoutHoles.
func tooSparse(v seaweed.Volume) bool {
	length := v.Bytes + v.Holes
	return v.Holes > max(holesPerByte*v.Bytes, minHoles) || length > longVolume && v.Holes+v.Garbage > length/serverShare
}

// punch has a server punch its deleted packs out of its volumes. It returns the volumes as they should then be.
func (r *repairer) punch(ctx context.Context, server *replica.Server, volumes []seaweed.Volume) []seaweed.Volume {
	if !slices.ContainsFunc(volumes, func(v seaweed.Volume) bool { return v.Punchable > 0 }) {
		return volumes
	}
	if err := server.Do(ctx, server.Punch); err != nil {
		r.Log.Debug("cannot punch holes", "server", server.Name, "error", err)
		return volumes
	}
	volumes = slices.Clone(volumes)
	for i, v := range volumes {
		volumes[i].Holes += v.Punchable
	}
	return volumes
}

// withoutHoles returns the status with only what takes space on the disk.
func withoutHoles(status seaweed.Status) seaweed.Status {
	status.Volumes = slices.Clone(status.Volumes)
	for i, v := range status.Volumes {
		status.Volumes[i] = v.WithoutHoles()
	}
	return status
}

// ebbShare is the part of their peak to which deletions must fall to count as a trickle. It is a judgement.
const ebbShare = 10

// A tide follows the pace of a server's deletions. A trickle, as the scrubber makes, may never pause.
type tide struct {
	recent []int64 // recent has the bytes that were deleted before each of the last quietChecks checks.
	peak   int64   // peak is the highest sum of those since the last ebb.
}

// hasEbbed notes one check, and reports whether deletions have just fallen to a trickle. Under a steady load they never do.
func (t *tide) hasEbbed(last, now []seaweed.Volume) bool {
	var deleted, sum int64
	for i, v := range last {
		if now[i].Vacuums != v.Vacuums {
			v.Garbage = 0
		}
		deleted += max(now[i].Garbage-v.Garbage, 0)
	}
	t.recent = append(t.recent[max(len(t.recent)+1-quietChecks, 0):], deleted)
	for _, bytes := range t.recent {
		sum += bytes
	}
	hasEbbed := sum < t.peak/ebbShare
	if hasEbbed || sum > t.peak {
		t.peak = sum
	}
	return hasEbbed
}
