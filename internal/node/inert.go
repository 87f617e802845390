package node

import (
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// Inert has the methods of an Instance that has no sandbox and no network to ask. A guest that was never started embeds it, as do fakes.
type Inert struct{}

func (Inert) Outbound() (int, <-chan struct{})    { return 0, nil }
func (Inert) Connections() int                    { return 0 }
func (Inert) Awaited() int                        { return 0 }
func (Inert) Unread() int                         { return 0 }
func (Inert) Unfinished() int                     { return 0 }
func (Inert) LastAnswered() time.Time             { return time.Time{} }
func (Inert) HoldCalls(bool)                      {}
func (Inert) HeldCalls() int                      { return 0 }
func (Inert) ArrivedSinceCut() bool               { return false }
func (Inert) Input() (time.Time, <-chan struct{}) { return time.Time{}, nil }
func (Inert) LastTraffic() time.Time              { return time.Time{} }
func (Inert) BatchTrickles(bool)                  {}

func (Inert) CanStop() bool                                   { return false }
func (Inert) NextTimer() (time.Duration, error)               { return 0, errors.ErrUnsupported }
func (Inert) StartedWithin(_, _ time.Duration) lifecycle.Work { return lifecycle.Work{} }
func (Inert) LastWatchEvent() time.Time                       { return time.Time{} }
func (Inert) Listening(int) (bool, error)                     { return false, errors.ErrUnsupported }
func (Inert) ServerLoss(int) (bool, bool)                     { return false, false }
func (Inert) Exiting() bool                                   { return false }
func (Inert) AwaitsStore() bool                               { return false }
func (Inert) Stalled() time.Duration                          { return 0 }
func (Inert) StalledOnFiles() time.Duration                   { return 0 }
func (Inert) Misses() int64                                   { return 0 }
func (Inert) CPUTime() time.Duration                          { return 0 }
func (Inert) Output() *guestlog.Buffer                        { return new(guestlog.Buffer) }

func (Inert) CountSleep() error       { return nil }
func (Inert) CheckMemory(int64) error { return nil }
func (Inert) Rollbacks() uint64       { return 0 }
