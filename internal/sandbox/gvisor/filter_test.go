package gvisor

import (
	"encoding/binary"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// filterOf returns the first seccomp filter that a process has installed, or nil if the process is traced already.
func filterOf(t *testing.T, pid int) *bpf.VM {
	runtime.LockOSThread() // Only the thread that attached may trace.
	defer runtime.UnlockOSThread()
	if unix.PtraceSeize(pid) != nil {
		return nil
	}
	defer unix.PtraceDetach(pid)
	check(t, unix.PtraceInterrupt(pid))
	_, err := unix.Wait4(pid, nil, unix.WALL, nil)
	check(t, err)
	raw := make([]bpf.RawInstruction, unix.BPF_MAXINSNS)
	n, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SECCOMP_GET_FILTER, uintptr(pid), 0, uintptr(unsafe.Pointer(&raw[0])), 0, 0)
	if errno != 0 {
		t.Fatalf("read the filter: %v", errno)
	}
	program, _ := bpf.Disassemble(raw[:n])
	filter, err := bpf.NewVM(program)
	check(t, err)
	return filter
}

// hostCall is a system call's number, followed by its arguments.
type hostCall []uint32

// wantVerdict runs a filter on calls. None of them is made.
func wantVerdict(t *testing.T, filter *bpf.VM, allowed bool, calls map[string]hostCall) {
	t.Helper()
	for name, call := range calls {
		// This is struct seccomp_data, with each word in the byte order of a packet.
		var data [64]byte
		binary.BigEndian.PutUint32(data[0:], call[0])
		binary.BigEndian.PutUint32(data[4:], unix.AUDIT_ARCH_X86_64)
		for i, arg := range call[1:] {
			binary.BigEndian.PutUint32(data[16+8*i:], arg)
		}
		verdict, err := filter.Run(data[:])
		check(t, err)
		if (verdict == unix.SECCOMP_RET_ALLOW) != allowed {
			t.Errorf("%s gets the verdict %#x", name, verdict)
		}
	}
}

func TestTheFiltersAllowOnlyWhatIsUsed(t *testing.T) {
	g := newRig(t).boot()
	defer g.Close()
	check(t, g.Freeze())

	sentry := filterOf(t, g.sentry.pid)
	wantVerdict(t, sentry, true, map[string]hostCall{
		"MADV_DONTNEED": {unix.SYS_MADVISE, 0, 0, unix.MADV_DONTNEED},
		"FIONREAD":      {unix.SYS_IOCTL, 3, unix.TIOCINQ},
	})
	wantVerdict(t, sentry, false, map[string]hostCall{
		"tee":            {unix.SYS_TEE, 3, 4, 1, unix.SPLICE_F_NONBLOCK},
		"io_setup":       {unix.SYS_IO_SETUP},
		"io_submit":      {unix.SYS_IO_SUBMIT},
		"MADV_PAGEOUT":   {unix.SYS_MADVISE, 0, 0, unix.MADV_PAGEOUT},
		"MADV_MERGEABLE": {unix.SYS_MADVISE, 0, 0, unix.MADV_MERGEABLE},
		"TCSETS":         {unix.SYS_IOCTL, 3, unix.TCSETS},
	})

	for _, pid := range g.pager.Processes() {
		stub := filterOf(t, pid)
		if stub == nil {
			continue
		}
		wantVerdict(t, stub, true, map[string]hostCall{"a stub's mmap": {unix.SYS_MMAP, 0, 0, 0, unix.MAP_FIXED | unix.MAP_SHARED}})
		wantVerdict(t, stub, false, map[string]hostCall{
			"a stub's private mmap of a file": {unix.SYS_MMAP, 0, 0, 0, unix.MAP_FIXED | unix.MAP_PRIVATE},
			"a stub's MAP_GROWSDOWN":          {unix.SYS_MMAP, 0, 0, 0, unix.MAP_FIXED | unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_GROWSDOWN},
		})
		return
	}
	t.Error("no stub's filter could be read")
}
