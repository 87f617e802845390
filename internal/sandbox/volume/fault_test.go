package volume

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/volume/fusefile"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
)

var errInjected = errors.New("injected")

// faulty calls before ahead of each read and write.
type faulty struct {
	*volumetest.Disk
	before func() error
}

func (f faulty) ReadAt(p []byte, off int64) error {
	if err := f.before(); err != nil {
		return err
	}
	return f.Disk.ReadAt(p, off)
}

func (f faulty) WriteAt(p []byte, off int64) error {
	if err := f.before(); err != nil {
		return err
	}
	return f.Disk.WriteAt(p, off)
}

func TestEachFailedIOIsReportedBeforeTheGuestSeesIt(t *testing.T) {
	h := newHost(t)
	template := build(t, h, testSize)
	for failAt := int64(1); ; failAt++ {
		var calls atomic.Int64
		v, err := h.Attach(faulty{template.Clone(), func() error {
			if calls.Add(1) == failAt {
				return errInjected
			}
			return nil
		}}, testSize)
		if err == nil {
			var told atomic.Int32
			v.OnFailure(func(error) { time.Sleep(5 * time.Millisecond); told.Add(1) })
			_, readErr := os.ReadFile(in(v, "hello"))
			if err := errors.Join(readErr, os.WriteFile(in(v, "new"), random(8192), 0o644)); err != nil && told.Load() == 0 {
				t.Errorf("I/O %d: the guest was the first to see: %v", failAt, err)
			}
			if err = v.SyncAndTrim(); err != nil && (told.Load() != 1 || v.SyncAndTrim() == nil) {
				t.Errorf("I/O %d: OnFailure ran %d times, and a second SyncAndTrim gave %v", failAt, told.Load(), v.SyncAndTrim())
			}
			v.Close()
		}
		if calls.Load() < failAt {
			must(t, err)
			return
		}
		if !errors.Is(err, errInjected) {
			t.Fatalf("I/O %d failed, but the error is %v", failAt, err)
		}
	}
}

func TestAStalledDeviceHoldsUpNoOther(t *testing.T) {
	h := newHost(t)
	template := build(t, h, testSize)
	v := attach(t, h, template, testSize)
	const readers = 64
	for i := range readers {
		must(t, os.WriteFile(in(v, i), random(4096), 0o644))
	}
	template = cut(t, v, template)

	var stalled atomic.Bool
	waiting := make(chan bool, 4*readers)
	resume := make(chan bool)
	defer close(resume)
	v = attach(t, h, faulty{template.Clone(), func() error {
		if stalled.Load() {
			waiting <- true
			<-resume
		}
		return nil
	}}, testSize)
	var files []*os.File
	for i := range readers {
		f, err := os.Open(in(v, i))
		must(t, err)
		defer f.Close()
		files = append(files, f)
	}
	stalled.Store(true)
	var reads sync.WaitGroup
	for _, f := range files {
		reads.Go(func() { f.Read(make([]byte, 4096)) })
		<-waiting // so one volume's reads are concurrent too
	}
	wantFile(t, in(attach(t, h, template, testSize), "hello"), []byte("world"))
	v.Close()
	reads.Wait()
}

func TestVolumesFailWithTheirServerAndNewOnesWork(t *testing.T) {
	h := newHost(t)
	template := build(t, h, testSize)
	for range 20 {
		v := attach(t, h, template.Clone(), testSize)
		told := make(chan error, 1)
		v.OnFailure(func(err error) { told <- err })
		wantFile(t, in(v, "hello"), []byte("world"))
		must(t, unix.Kill(h.server.Pid(), unix.SIGKILL))
		for writeAndReadBack(in(v, "new"), random(4096)) == nil {
		}
		if err := v.Err(); !errors.Is(err, fusefile.ErrServerDied) {
			t.Fatalf("the guest has seen an error, but Err is %v", err)
		}
		if err := <-told; !errors.Is(err, fusefile.ErrServerDied) || v.SyncAndTrim() == nil {
			t.Fatalf("OnFailure got %v, and SyncAndTrim %v", err, v.SyncAndTrim())
		}
	}
}

func TestTheServerOutlivesAPoliteSignal(t *testing.T) {
	h := newHost(t)
	v := attach(t, h, build(t, h, testSize), testSize)
	if group, _ := unix.Getpgid(h.server.Pid()); group == unix.Getpgrp() {
		t.Error("the server is in our process group")
	}
	for _, signal := range []unix.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGHUP} {
		must(t, unix.Kill(h.server.Pid(), signal))
	}
	time.Sleep(100 * time.Millisecond)
	wantFile(t, in(v, "hello"), []byte("world"))
	must(t, v.SyncAndTrim())
}

// A child holds copies of our descriptors until it execs, and may be the last
// to close one. The collector meanwhile waits for the thread that forked.
func TestForkingDoesNotDeadlock(t *testing.T) {
	h := newHost(t)
	template := build(t, h, testSize)
	var stop atomic.Bool
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop.Store(true)
	for range 2 {
		wg.Go(func() {
			for !stop.Load() {
				cmd := exec.Command("true")
				cmd.ExtraFiles = make([]*os.File, 200) // the child closes these numbers before it execs
				if err := cmd.Run(); err != nil {
					t.Error(err)
				}
				runtime.GC()
			}
		})
	}
	for range 100 {
		v := attach(t, h, template.Clone(), testSize)
		must(t, os.WriteFile(in(v, "dirty"), random(64<<10), 0o644))
		v.Close()
	}
}

const victimEnv = "VOLUME_TEST_VICTIM"

// runVictim is a node that goes through a volume's life. At its nth I/O it
// stops serving, and prints its server's pid.
func runVictim(dir, nth string) {
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	h, err := NewHost(dir, nil)
	check(err)
	var calls atomic.Int64
	var n int64
	fmt.Sscan(nth, &n)
	dev := faulty{new(volumetest.Disk), func() error {
		if calls.Add(1) >= n {
			fmt.Println(h.server.Pid())
			time.Sleep(time.Hour)
		}
		return nil
	}}
	check(h.Build(context.Background(), dev, minSize, oneFile("hello", nil)))
	v, err := h.Attach(dev, minSize)
	check(err)
	check(os.WriteFile(in(v, "new"), random(8192), 0o644))
	check(v.SyncAndTrim())
	os.Exit(0)
}

func TestAKilledNodeLeavesNothing(t *testing.T) {
	for nth := 1; ; nth++ {
		dir := t.TempDir()
		node := exec.Command("/proc/self/exe", fmt.Sprint(nth))
		node.Env = append(os.Environ(), victimEnv+"="+dir)
		node.Stderr = os.Stderr
		node.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		out, err := node.StdoutPipe()
		must(t, err)
		must(t, node.Start())
		var pid int
		if _, err := fmt.Fscanln(bufio.NewReader(out), &pid); err != nil {
			must(t, node.Wait())
			t.Logf("killed at each of %d I/Os", nth-1)
			return
		}
		server, err := unix.PidfdOpen(pid, 0)
		must(t, err)
		if len(boundLoops(labelOf(dir))) == 0 && nth == 1 {
			t.Error("boundLoops does not see the node's loop device")
		}

		must(t, node.Process.Kill())
		rescue := time.AfterFunc(30*time.Second, func() { unix.PidfdSendSignal(server, unix.SIGKILL, nil, 0) })
		node.Wait()
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(server), Events: unix.POLLIN}}, -1); err != unix.EINTR {
				break
			}
		}
		if !rescue.Stop() {
			t.Fatalf("killed at I/O %d, the node or its server lived on", nth)
		}
		unix.Close(server)
		must(t, Clean(dir))
	}
}
