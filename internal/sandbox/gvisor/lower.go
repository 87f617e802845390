package gvisor

import (
	"context"
	"errors"
)

// ErrLowerInterrupted means that a lowering was broken off, because another call needed the guest.
var ErrLowerInterrupted = errors.New("the guest was wanted while it was being lowered")

var errRunning = errors.New("a running guest cannot be lowered")

// Lower moves a frozen or a stopped guest's memory to a compressed image: in RAM, or, if dir is not empty, on the disk that holds dir.
// It takes only pages that the last Save wrote or found unchanged. Thaw, Raise and the end of ctx all stop it soon.
// After an error the guest is as usable as before, unless Err says otherwise.
func (s *Sandbox) Lower(ctx context.Context, dir string) error {
	return s.lower(ctx, func(ctx context.Context, ask func() error) error { return s.pager.Lower(ctx, dir, ask) })
}

// Unload is Lower without an image. The pages come back from the guest's Memory, as after a restore.
func (s *Sandbox) Unload(ctx context.Context) error { return s.lower(ctx, s.pager.Unload) }

// lower has the sentry give up what memory it can, while takePages does the pager's part.
func (s *Sandbox) lower(ctx context.Context, takePages func(ctx context.Context, ask func() error) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.lowering.Lock()
	defer s.lowering.Unlock()
	s.stopLowering.Store(&cancel)
	if s.lowerBlockers.Load() > 0 {
		return ErrLowerInterrupted
	}
	go func() {
		select {
		case <-s.done:
			cancel(s.err)
		case <-ctx.Done():
		}
	}()

	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	if s.state.now == running {
		return errRunning
	}
	// A sentry that stalls here keeps RAM that others are waiting for, so it gets a minute and not an hour. The guest is
	// saved, so to kill it costs only time.
	defer s.limitSilenceTo(s.tick / silentTicks)()
	// The sentry collects its garbage while the pager works.
	if err := s.callLocked("BeginShrink", nil); err != nil {
		return err
	}
	if err := takePages(ctx, func() error { return s.callLocked("Lower", nil) }); err != nil {
		return err
	}
	// The rest only saves RAM, and time at the next wake.
	if err := s.repeatLocked(ctx, "MapSome"); err != nil {
		return err
	}
	return s.repeatLocked(ctx, "AwaitShrink")
}

// maxRepeats bounds what a sentry that always has more to do can cost. An honest one needs a few hundred calls.
const maxRepeats = 5000

// repeatLocked makes a short call to the sentry for as long as that has more to do.
//
// Preconditions: s.mu is held.
func (s *Sandbox) repeatLocked(ctx context.Context, method string) error {
	more := true
	for calls := 0; more && calls < maxRepeats; calls++ {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if _, err := s.sentry.call(method, nil, &more, nil, 0); err != nil {
			return s.explainCallError(err)
		}
	}
	return nil
}

// excludeLowering stops a Lower that is in progress and waits for it. No other runs until done is called.
func (s *Sandbox) excludeLowering() (done func()) {
	s.lowerBlockers.Add(1)
	if stop := s.stopLowering.Load(); stop != nil {
		(*stop)(ErrLowerInterrupted)
	}
	s.lowering.RLock()
	return func() {
		s.lowering.RUnlock()
		s.lowerBlockers.Add(-1)
	}
}

// Raise returns when all the pages that Lower took are back, but for any that the image has lost. The guest may be running.
func (s *Sandbox) Raise(ctx context.Context) error {
	done := s.excludeLowering()
	await := s.pager.Raise(ctx)
	done()
	if err := await(); err != nil && s.Err() == nil {
		return err
	}
	return s.Err()
}

// Fill loads the guest's pages that only its Memory has, at the priority of ctx. The guest may be running, and an error does it no harm.
func (s *Sandbox) Fill(ctx context.Context) error {
	if err := s.pager.Fill(ctx); err != nil && s.Err() == nil {
		return err
	}
	return s.Err()
}

// Usage says where a guest's memory is, in bytes.
type Usage struct {
	Present int64 // Present is in the memory file.
	Lowered int64 // Lowered is absent, and the image has it.
	Lent    int64 // Lent is absent, and a file that other guests share has it.
	Stored  int64 // Stored is absent, and only Memory has it.

	// These are the space that the compressed image takes.
	ImageInRAM, ImageOnDisk int64
}

// Usage returns where the guest's memory is now. It is cheap.
func (s *Sandbox) Usage() Usage {
	var u Usage
	var absent int64
	u.Present, absent = s.pager.Size()
	u.Lowered = min(absent, s.pager.Lowered())
	u.Lent = min(absent-u.Lowered, s.pager.Lent())
	u.Stored = absent - u.Lowered - u.Lent
	u.ImageInRAM, u.ImageOnDisk = s.pager.ImageBytes()
	return u
}
