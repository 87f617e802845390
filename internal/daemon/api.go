// Package daemon wires the parts of one node together.
package daemon

import (
	"context"
	"log/slog"
	"time"

	"github.com/torpor-dev/torpor/internal/trust"
)

// Config describes a node.
type Config struct {
	Name    string
	Machine string // see actor.Node
	Dir     string
	Keys    *trust.Keys
	Bin     string // the folder of the torpor program

	Listen     string // HOST:PORT of the front door
	PeerListen string // HOST:PORT for other nodes
	PeerAddr   string // the same, as they should dial it

	// Registry lists members' HOST:PORT. If it is empty, the node runs its own, under Dir.
	Registry []string
	// Store is a folder's path or an s3:// URL. If it is empty, the cluster's store servers are used.
	Store string

	Workers         int
	Memory, Cache   int64
	CheckpointEvery time.Duration
	Lease           time.Duration
	Log             *slog.Logger
}

// Run serves until ctx ends, and then checkpoints every actor and cleans up.
// /healthz answers only once the node serves.
func Run(ctx context.Context, cfg Config) error { panic("skeleton") }

// Check says what this host lacks, and how to mend it.
func Check(bin string) error { panic("skeleton") }

// Clean removes what a killed node left behind for dir.
func Clean(dir string) error { panic("skeleton") }
