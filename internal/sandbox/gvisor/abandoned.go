package gvisor

import (
	"crypto/sha256"
	"fmt"

	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

// A pool that is killed leaves its cgroups, which the next one finds by a file in its folder. A new disk has no such file,
// and another inode. So a group's name also ends in a hash of the folder's path, which a new disk keeps.

// pathSuffix returns that ending.
func pathSuffix(dir string) string { return fmt.Sprintf("-%.8x", sha256.Sum256([]byte(dir))) }

// removeAbandoned removes the empty cgroups of earlier pools at the path dir.
// It spares a pool that still runs in a folder that has been moved or hidden, since that has spare sandboxes.
func removeAbandoned(dir string) error {
	own, err := cgroup.Own()
	if err != nil {
		return nil // No pool can have run here.
	}
	return own.RemoveAbandoned(pathSuffix(dir))
}
