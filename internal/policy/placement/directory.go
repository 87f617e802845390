package placement

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/torpor-dev/torpor/internal/actor"
)

// directoryCount is small so that each router's connections to all the directories stay open, however large the cluster.
const directoryCount = 8

// Directories returns the nodes that remember, for all routers, where actors are held.
func Directories(nodes []actor.Node) []actor.Node {
	return rank(actor.Record{}, nodes, nil, directoryCount)
}

// DirectoryOf returns the one of those that remembers an actor.
//
// Preconditions: len(directories) > 0.
func DirectoryOf(id actor.ID, directories []actor.Node) actor.Node {
	var seed actor.Record
	binary.LittleEndian.PutUint64(seed.UID[:], xxhash.Sum64String(string(id)))
	return rank(seed, directories, nil, 1)[0]
}
