// Package volume mounts an actor's ext4 image.
package volume

import (
	"context"
	"io"
	"log/slog"
	"os"
)

// Device holds the image. Offsets and lengths are multiples of 4 KiB. *checkpoint.Space is one.
type Device interface {
	ReadAt(p []byte, off int64) error
	WriteAt(p []byte, off int64) error
	Discard(off, n int64) error
}

// Main runs the volume server, and exits, if this process was started as one. Otherwise it
// returns at once. Every program that calls NewHost calls Main first, in main or TestMain.
func Main() { panic("skeleton") }

// Check says what this host lacks, and how to mend it.
func Check() error { panic("skeleton") }

// Clean removes the mounts and loop devices that a killed Host left for dir.
func Clean(dir string) error { panic("skeleton") }

// Host mounts the volumes of one node. If the volume server dies, all of them fail, and a new one is started.
type Host struct{}

func NewHost(dir string, log *slog.Logger) (*Host, error) { panic("skeleton") }
func (h *Host) Close() error                              { panic("skeleton") }

// Build makes a file system of size bytes on an empty device, and unpacks a tar stream, which it distrusts, into it.
func (h *Host) Build(ctx context.Context, dev Device, size int64, tar io.Reader) error {
	panic("skeleton")
}

// Attach mounts dev.
func (h *Host) Attach(dev Device, size int64) (*Volume, error) { panic("skeleton") }

// Volume is a mounted image.
type Volume struct {
	Root     *os.File // the folder that the guest sees as /
	Unlinked *os.File // where the sandbox keeps files that were deleted while in use
}

// Settle writes everything to the device, and discards free space. Nothing may write to the volume
// meanwhile. It fails if any I/O of this volume has ever failed.
func (v *Volume) Settle() error { panic("skeleton") }

// Hold keeps further writes from reaching the device until release is called, so that what Settle left can be cut.
func (v *Volume) Hold() (release func()) { panic("skeleton") }

// OnFailure registers fn, before use. It runs once, with the cause, before the kernel hears of the first failed I/O,
// so that the guest can be killed before it sees an error. It also runs if the volume server dies.
func (v *Volume) OnFailure(fn func(error)) { panic("skeleton") }

// Close must follow the death of the sandbox. The device is not used after it.
func (v *Volume) Close() error { panic("skeleton") }
