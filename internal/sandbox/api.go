// Package sandbox runs guests in single-use gVisor sandboxes.
package sandbox

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrNoBuild means that this node lacks the sandbox build that made a checkpoint.
var ErrNoBuild = errors.New("sandbox build is not installed")

// Config is the same for all the sandboxes of a node.
type Config struct {
	Builds      string // bin/sandbox: a folder for each build, and "current", which names the one that boots new actors
	Dir         string // this node's own; may be a long path
	Spares      int    // how many to keep pre-warmed
	CPUFeatures []string
	Log         *slog.Logger
}

// PortableCPUFeatures returns the features of this host that survive a move between processor models.
func PortableCPUFeatures() []string { panic("skeleton") }

// Check says what this host lacks, and how to mend it.
func Check(builds string) error { panic("skeleton") }

// Clean removes the processes, cgroups and mounts that a killed pool left for dir.
func Clean(dir string) error { panic("skeleton") }

// Pool keeps sandboxes pre-warmed.
type Pool struct{}

// NewPool cleans up after the last run. It fails, naming them, if the host lacks some of cfg.CPUFeatures.
func NewPool(cfg Config) (*Pool, error) { panic("skeleton") }
func (p *Pool) Close() error            { panic("skeleton") }

// Memory is where a sandbox's pages come from and go to. *checkpoint.Space is one.
type Memory interface {
	Extents(fn func(first, count uint32))
	WorkingSet(ctx context.Context) ([]uint32, error)
	Load(ctx context.Context, pages []uint32, fn func(first uint32, data []byte) error) error
	MarkUsed(pages []uint32)
	WriteAt(p []byte, off int64) error
	Discard(off, n int64) error
}

// Options describe one guest.
type Options struct {
	Spec   actor.Spec
	Memory Memory
	// Files waits for the volume, which is mounted while memory is prefetched. The caller keeps both files.
	Files func() (root, unlinked *os.File, err error)
	// Kernel returns the state to restore. If Build is empty it is not called, and Spec.Command boots.
	Kernel func() ([]byte, error)
	Build  string
	Output io.Writer // the guest's stdout and stderr
}

// Start boots or restores a guest. ctx covers only the start.
func (p *Pool) Start(ctx context.Context, o Options) (*Sandbox, error) { panic("skeleton") }

// Sandbox is a running guest.
type Sandbox struct{}

// Link returns the node's end of the guest's only network link, for wire.New. The sandbox closes it.
func (s *Sandbox) Link() *os.File { panic("skeleton") }
func (s *Sandbox) Build() string  { panic("skeleton") }

// Freeze stops every task until Thaw.
func (s *Sandbox) Freeze() error { panic("skeleton") }
func (s *Sandbox) Thaw() error   { panic("skeleton") }

// Save stops the guest, writes the pages that changed to its Memory, and returns the kernel's
// state. alongside runs while the guest is stopped and its file caches are written back. The guest
// is then running or frozen as before, with its connections unharmed, also after an error.
func (s *Sandbox) Save(alongside func() error) (kernel []byte, err error) { panic("skeleton") }

// Resident returns the bytes of RAM that the sandbox holds. It is cheap.
func (s *Sandbox) Resident() int64 { panic("skeleton") }

// Done is closed when the guest has exited, run out of memory, or needed a page that could not be had. Err says which.
func (s *Sandbox) Done() <-chan struct{} { panic("skeleton") }
func (s *Sandbox) Err() error            { panic("skeleton") }

// Kill ends the sandbox without waiting. It fails any call in progress.
func (s *Sandbox) Kill() { panic("skeleton") }

// Close kills the sandbox, and waits until it has let go of the volume.
func (s *Sandbox) Close() error { panic("skeleton") }
