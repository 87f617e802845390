package gvisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
)

// A Sandbox is one gVisor, with one guest or, while it is a spare, none. Its methods may be called concurrently.
type Sandbox struct {
	build      string
	group      cgroup.Group
	yielder    *cgroup.Yielder
	sentry     *sentry
	pager      *pager.Pager
	link       *os.File // link is the node's end of the guest's network.
	output     *os.File // output is the pipe that has the guest's stdout and stderr.
	maxThreads int      // maxThreads bounds the sandbox's threads on the host.
	onGrowth   func()   // onGrowth is called each time that the guest has grown by checkPoolEvery.

	// spareProcesses is how many processes the sandbox had when it became a spare.
	spareProcesses int

	taken    atomic.Bool  // taken is set when Start picks this sandbox, which is then no longer a spare.
	started  atomic.Bool  // started is set once the guest has been booted or restored.
	oomScore atomic.Int64 // oomScore is what setOOMScore last added to the sentry's score.
	limit    atomic.Int64 // limit is the guest's own limit on memory, which its sentry enforces.
	ceiling  atomic.Int64 // ceiling is the higher limit that the node enforces. See memory.go.
	spurt    atomic.Pointer[spurt]

	keepsUnread atomic.Pointer[bool] // keepsUnread is nil until the sentry has been asked.

	tasks    sync.WaitGroup
	failOnce sync.Once
	err      error         // err is set before done is closed.
	done     chan struct{} // done is closed when the guest has ended.
	released chan struct{} // released is closed after that, when its files and its pager are closed.

	outputMu     sync.Mutex // outputMu is held from a read of output until that has been passed on.
	outputBuffer [4096]byte
	outputWriter io.Writer // outputWriter does not change once the guest has started.

	state guestState
	news  taskNews
	tally sharedTally

	lowering      sync.RWMutex // Lower holds this, and takes it before mu.
	stopLowering  atomic.Pointer[context.CancelCauseFunc]
	lowerBlockers atomic.Int32 // lowerBlockers counts the calls that need the guest not to be lowered.

	// mu is held during each call to the sentry, and guards all that follows.
	mu           sync.Mutex
	memoryFiles  []*os.File    // The first memory file is for a boot, and the second for a restore.
	maxTasks     int           // maxTasks bounds the guest's processes and threads.
	cores        int           // cores is how many processors the guest sees.
	cpus         float64       // cpus is how many processors' worth of time it may use, or zero for any.
	tick         time.Duration // tick is silenceTick, except in tests.
	diskStalled  func() bool
	usesTemplate bool  // usesTemplate is set if the sentry has accepted the template's shared mount.
	justShrunk   bool  // justShrunk is set if the last save of the frozen guest had its sentry give back its garbage.
	leanHeap     int64 // leanHeap is the sentry's own RAM before the save that followed such a one.

	takesLateVolume bool // takesLateVolume is the build's prepared.LateVolume.
	borrows         bool // borrows is its prepared.Borrows.
}

// Link returns the node's end of the guest's only network link, for network.New. The sandbox closes it.
func (s *Sandbox) Link() *os.File { return s.link }

// Build names the sandbox build, which alone can restore what Save returns.
func (s *Sandbox) Build() string { return s.build }

// Stats counts page faults, and the bytes of memory that were loaded and saved.
func (s *Sandbox) Stats() pager.Stats { return s.pager.Stats() }

// Save stops the guest, writes the pages that changed to its Memory, and returns the kernel's
// state. alongside runs while the guest is stopped and its file caches are written back. The guest
// is then running, stopped or frozen as before, with its connections unharmed, also after an error.
// A guest that is certain to exit is not saved, but ended.
func (s *Sandbox) Save(alongside func() error) (kernel []byte, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	file, err := memFile("kernel", nil)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if alongside == nil {
		alongside = func() error { return nil }
	}
	if s.cpus > 0 {
		// A busy guest may have used up its share. The save should not wait for the next one.
		s.group.LimitCPU(0)
		defer func() {
			if err := s.group.LimitCPU(s.cpus); err != nil {
				s.fail(fmt.Errorf("limit the guest's CPU time: %w", err))
			}
		}()
	}
	defer s.shrinkAfterSaveLocked()()
	s.sentry.reserveDescriptors(false)
	defer s.sentry.reserveDescriptors(true)
	var refused error
	pageMap, err := s.pager.Save(func() error {
		refused = s.callLocked("Save", nil, file)
		return refused
	}, alongside)
	if err == nil {
		kernel, refused = joinState(pageMap, file, s.ceiling.Load())
		err = refused
	}
	if err != nil && refused != nil {
		err = fmt.Errorf("%w: %w", actor.ErrSaveRefused, err)
	}
	// An older build only refuses, and its guest cannot get to its end while it is frozen.
	if refused == refusal("the guest is exiting") && s.state.now == frozen {
		s.fail(ErrExited)
	}
	// The kernel may have killed one process and left the rest. That is a crash, and no state to keep.
	if errors.Is(err, pager.ErrOverLimit) || s.group.OOMKilled() {
		s.fail(s.outOfMemory())
	}
	if s.Err() != nil {
		return nil, s.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("save the sandbox: %w", err)
	}
	if s.state.now != running {
		s.state.dirty.Store(false)
	}
	return kernel, nil
}

// Dropped reports whether a connection from the node's port ended because its process failed, or the whole guest did,
// and not because the guest closed it. Ask after the end of file, until the answer is known. That may need the guest to run.
func (s *Sandbox) Dropped(port int) (dropped, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Err() != nil {
		return true, true
	}
	defer s.limitSilence()()
	var verdict struct{ Dropped, Known bool }
	_, err := s.sentry.call("HangUp", port, &verdict, nil, 0)
	if _, refused := err.(refusal); refused { // An older build has this call instead, which waits until it knows.
		verdict.Known = true
		_, err = s.sentry.call("Dropped", port, &verdict.Dropped, nil, 0)
	}
	if _, refused := err.(refusal); refused { // The oldest builds cannot tell.
		return false, true
	}
	if s.explainCallError(err) != nil {
		return true, true
	}
	return verdict.Dropped, verdict.Known
}

// Exiting reports whether the guest's first process has begun to exit. Done may come seconds later.
func (s *Sandbox) Exiting() bool {
	exiting, _ := s.Dropped(0) // No connection has that port, so the answer is only about the whole guest, and is always known.
	return exiting
}

// Listening reports whether the guest listens on a TCP port, in a process that is not exiting.
// The guest sees nothing of the question, and need not run.
func (s *Sandbox) Listening(port int) (listening bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return false, err
	}
	defer s.limitSilence()()
	_, err = s.sentry.call("Listening", port, &listening, nil, 0)
	return listening, s.explainCallError(err)
}

// ServerLoss reports whether a TCP port has lost its server since the last such call, or since the boot or the restore.
// A server is lost once it has begun to exit. stillAccepts is set until its socket closes. An older build reports neither.
func (s *Sandbox) ServerLoss(port int) (recent, stillAccepts bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Err() != nil {
		return false, false
	}
	defer s.limitSilence()()
	var loss struct{ Recent, StillAccepts bool }
	_, err := s.sentry.call("ServerLoss", port, &loss, nil, 0)
	_ = s.explainCallError(err) // A failure that matters ends the sandbox.
	return loss.Recent, loss.StillAccepts
}

// SetCPUs changes the guest's share of the processors. The number that it sees stays as it was at its boot.
func (s *Sandbox) SetCPUs(cpus float64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	s.cpus = cpus
	return s.group.LimitCPU(cpus)
}

// Resident returns the bytes of RAM that the sandbox holds. It is cheap.
func (s *Sandbox) Resident() int64 {
	// The kernel charges the pages that the pager made to the node.
	resident, _ := s.pager.Size()
	image, _ := s.pager.ImageBytes()
	return s.group.MemoryUsed() + min(resident, s.pager.Charged()) + image
}

// FileCache returns the part of Resident that is the host's cache of the guest's files.
func (s *Sandbox) FileCache() int64 { return s.group.FileCache() }

// DropFileCache frees as much of FileCache as has been written back.
func (s *Sandbox) DropFileCache() { s.group.DropFileCache() }

// Done is closed when the guest has exited, run out of memory, or needed a page that could not be had. Err says which.
func (s *Sandbox) Done() <-chan struct{} { return s.done }

// Err is nil until Done is closed.
func (s *Sandbox) Err() error {
	select {
	case <-s.done:
		return s.err
	default:
		return nil
	}
}

// Kill ends the sandbox without waiting. It fails any call in progress.
func (s *Sandbox) Kill() { s.fail(ErrKilled) }

// Close kills the sandbox, and waits until it has let go of the volume, its Memory and its Output.
func (s *Sandbox) Close() error {
	s.Kill()
	<-s.released
	return nil
}

// KeepPages leaves the guest's pages for free, which must follow Close.
func (s *Sandbox) KeepPages() (free func()) { return s.pager.KeepPages() }

// fail kills the sandbox. The first cause is the one that counts.
func (s *Sandbox) fail(cause error) {
	s.failOnce.Do(func() {
		s.sentry.kill()
		s.yielder.Excuse() // Others may wait for its RAM.
		s.err = cause
		if errors.Is(cause, pager.ErrOverLimit) {
			s.err = s.outOfMemory()
		}
		close(s.done)
		s.sentry.control.Close() // This ends a call in progress, even if the process is stuck in I/O.
	})
}

// callLocked makes a call to the sentry that has no result.
//
// Preconditions: s.mu is held.
func (s *Sandbox) callLocked(method string, arg any, files ...*os.File) error {
	defer s.limitSilence()()
	_, err := s.sentry.call(method, arg, nil, files, 0)
	return s.explainCallError(err)
}

// explainCallError replaces the error of a broken call with the reason that the sandbox ended.
func (s *Sandbox) explainCallError(err error) error {
	if _, refused := err.(refusal); err == nil || refused {
		return err
	}
	select {
	case <-s.done:
	case <-time.After(10 * time.Second): // The sentry has broken the connection, and yet it is not exiting.
		s.fail(fmt.Errorf("lost touch with the sandbox: %w", err))
	}
	return s.err
}

// supervise waits for the sandbox to end, and frees all that it held.
func (s *Sandbox) supervise() error {
	status := s.sentry.wait()
	if s.Err() == nil {
		s.fail(s.exitCause(status))
	}
	s.mu.Lock()
	s.tasks.Wait() // This waits for the last of the guest's output.
	s.release()
	s.mu.Unlock()
	close(s.released)
	return s.group.Remove()
}

// setupFailed is the status of gVisor's util.Fatalf, which only the sentry's own setup calls. That says nothing about a guest.
const setupFailed = 128

// exitCause returns the reason for the exit of a sentry that the node did not kill.
func (s *Sandbox) exitCause(status unix.WaitStatus) error {
	output := s.sentry.crashOutput()
	switch {
	case output == initOutOfMemory, s.started.Load() && s.group.OOMKilled():
		return s.outOfMemory()
	case output != "" && status.ExitStatus() == setupFailed:
		return fmt.Errorf("the sandbox could not set itself up: %s", output)
	case output != "":
		return fmt.Errorf("%w: %s", errSentryFailed, output)
	case status.Signaled():
		return fmt.Errorf("the sandbox got the signal %q", status.Signal())
	case status.ExitStatus() > 128:
		return fmt.Errorf("%w with status %d (%v)", ErrExited, status.ExitStatus(), unix.Signal(status.ExitStatus()-128))
	}
	return fmt.Errorf("%w with status %d", ErrExited, status.ExitStatus())
}

// release closes whatever has been made.
func (s *Sandbox) release() {
	if s.pager != nil {
		s.pager.Close()
	}
	if s.sentry != nil {
		s.sentry.close()
	}
	s.tally.close()
	closeAll(append(s.memoryFiles, s.link, s.output, s.news.pipe)...)
}
