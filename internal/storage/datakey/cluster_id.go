package datakey

import (
	"context"
	"encoding/hex"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// ClusterID returns the id of the cluster that a registry belongs to. It returns "" if the registry is new, or has been emptied.
//
// The id is the name of the data key. So it is random, the store has it too, and it outlasts a rebuild and a change of the secret.
func ClusterID(ctx context.Context, reg Registry) (string, error) {
	return reg.Agreed(ctx, registryKey)
}

// ClusterOf returns the id of the cluster that has a data key.
func ClusterOf(key *pack.Key) string {
	name := key.Name()
	return hex.EncodeToString(name[:])
}
