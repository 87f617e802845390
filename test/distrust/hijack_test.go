package distrust

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/test/rig"
)

var errForbidden = errors.New("the seccomp filter stopped it")

// hijack makes system calls as a sentry that a guest has taken over would: on the sentry's
// own thread, with its filter, its capabilities, its root and its descriptors.
type hijack struct {
	t       *testing.T
	pid     int
	memory  *os.File
	saved   unix.PtraceRegs
	gadget  uint64 // gadget is the address of a SYSCALL instruction.
	scratch uint64 // scratch is the address of some stack that is not in use.
}

// takeOver runs attack, and then lets the sentry go on, if it lives.
func takeOver(t *testing.T, pid int, attack func(*hijack)) {
	runtime.LockOSThread() // Only the thread that attached may trace.
	defer runtime.UnlockOSThread()
	h := &hijack{t: t, pid: pid}
	var err error
	h.memory, err = os.OpenFile(proc(pid, "mem"), os.O_RDWR, 0)
	rig.Check(t, err)
	defer h.memory.Close()
	maps, err := os.ReadFile(proc(pid, "maps"))
	rig.Check(t, err)
	for line := range strings.Lines(string(maps)) {
		var from, to uint64
		fmt.Sscanf(line, "%x-%x", &from, &to)
		if strings.HasSuffix(line, "[stack]\n") {
			h.scratch = from
		} else if h.gadget == 0 && strings.Contains(line, " r-xp ") {
			text := make([]byte, to-from)
			h.memory.ReadAt(text, int64(from))
			h.gadget = from + uint64(bytes.Index(text, []byte{0x0f, 0x05}))
		}
	}

	rig.Check(t, unix.PtraceSeize(pid))
	rig.Check(t, unix.PtraceInterrupt(pid))
	h.wait()
	rig.Check(t, unix.PtraceGetRegs(pid, &h.saved))
	defer func() {
		unix.PtraceSetRegs(pid, &h.saved)
		if unix.PtraceDetach(pid) != nil { // The process was killed, and its node hears of that only after we have.
			unix.Wait4(pid, nil, unix.WALL, nil)
		}
	}()
	attack(h)
}

func (h *hijack) wait() (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(h.pid, &status, unix.WALL, nil); err != unix.EINTR {
			rig.Check(h.t, err)
			return status
		}
	}
}

// call takes ints and strings.
func (h *hijack) call(number uint64, args ...any) (int, error) {
	regs, free := h.saved, h.scratch
	for i, arg := range args {
		register := []*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8, &regs.R9}[i]
		if text, ok := arg.(string); ok {
			_, err := h.memory.WriteAt([]byte(text+"\x00"), int64(free))
			rig.Check(h.t, err)
			*register, free = free, free+uint64(len(text)+1)
		} else {
			*register = uint64(arg.(int))
		}
	}
	regs.Rip = h.gadget
	regs.Rax = number
	regs.Orig_rax = ^uint64(0)
	rig.Check(h.t, unix.PtraceSetRegs(h.pid, &regs))
	for regs.Rip == h.gadget { // A signal may come first.
		rig.Check(h.t, unix.PtraceSingleStep(h.pid))
		if status := h.wait(); !status.Stopped() || status.StopSignal() == unix.SIGSYS {
			return 0, errForbidden
		}
		rig.Check(h.t, unix.PtraceGetRegs(h.pid, &regs))
	}
	if result := int(regs.Rax); result < 0 {
		return 0, unix.Errno(-result)
	}
	return int(regs.Rax), nil
}
