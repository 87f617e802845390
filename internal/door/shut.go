package door

import (
	"time"

	"golang.org/x/sys/unix"
)

// handshake is how long a connection that is half made may take to be whole.
const handshake = 200 * time.Millisecond

// dropSYN is a socket filter that drops the first packet of a TCP connection, and no other.
var dropSYN = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},    // the flags
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0x12}, // SYN and ACK
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 0x02, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
}

// CloseGracefully closes the door, and resets no connection. A plain close would reset those in the kernel's queue, whose
// clients could not tell whether their requests had been read. So the queue is first kept from growing, and
// served. A client that comes meanwhile hears nothing, tries again as TCP does, and is then refused.
func (d *Listener) CloseGracefully() {
	_ = d.queue.Control(func(fd uintptr) { // without the filter, it is only likelier to reset one
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{
			Len:    uint16(len(dropSYN)),
			Filter: &dropSYN[0],
		})
	})
	time.Sleep(handshake)
	for waiting, by := true, time.Now().Add(10*time.Second); waiting && time.Now().Before(by); time.Sleep(sweepEvery) {
		waiting = false
		_ = d.queue.Control(func(fd uintptr) { waiting = queued(fd) || d.taking.Load() })
	}
	_ = d.Close()
}

// Empty reports whether every connection has been closed, those that were taken over too.
func (d *Listener) Empty() bool {
	for range d.conns.Range {
		return false
	}
	return true
}
