package guest

import (
	"context"
	"errors"

	"github.com/torpor-dev/torpor/internal/schedule"
)

// Rung implements node.Guest.
func (g *guest) Rung() schedule.Rung { return schedule.Frozen }

// Lower implements node.Guest.
func (g *guest) Lower(context.Context, schedule.Rung) error { return errors.ErrUnsupported }

// Fill implements node.Guest.
func (g *guest) Fill(context.Context) error { return nil }

// Footprint implements node.Guest.
func (g *guest) Footprint(schedule.Rung) int64 { return g.Resident() }

// DiskBytes implements node.Guest.
func (g *guest) DiskBytes() int64 { return 0 }
