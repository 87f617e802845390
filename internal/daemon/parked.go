package daemon

import (
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/diskroom"
)

// A sandbox that runs a workspace has up to about so many threads, and takes so many of the node's own descriptors.
// Its sentry's descriptors count against the sentry's own limit.
const threadsPerGuest, descriptorsPerGuest = 128, 32

// shareCache gives the images of parked guests up to half of --node-cache, and the cache of packs what they leave.
// Like that cache, the images leave room on their disk for a store or a registry.
func (d *daemon) shareCache(mostLowered int) {
	parked := d.node.ParkedBytes()
	room := d.Cache / 2
	if disk, err := diskroom.Of(d.Dir); err == nil {
		room = max(0, min(room, parked+disk.ForCache()))
	}
	d.node.LimitLowered(room, mostLowered)
	d.runtime.Engine.LendCache(parked)
}

// mostLowered returns how many guests may be compressed or parked. They get half of the machine's threads, and of the node's descriptors.
func mostLowered() int {
	most := math.MaxInt32
	for _, name := range []string{"pid_max", "threads-max"} {
		text, _ := os.ReadFile("/proc/sys/kernel/" + name)
		if threads, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			most = min(most, threads/2/threadsPerGuest)
		}
	}
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) == nil {
		most = int(min(uint64(most), files.Cur/2/descriptorsPerGuest))
	}
	return most
}
