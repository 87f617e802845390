package listener

import (
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTime is how long a TCP connection that is half made may take to complete. The value is a judgement.
const handshakeTime = 200 * time.Millisecond

// dropSYN is a socket filter that drops the first packet of a TCP connection, and no other.
var dropSYN = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},    // Load the TCP flags.
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0x12}, // Keep SYN and ACK. Drop the packet if only SYN is set.
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 0x02, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
}

// CloseGracefully stops listening, and resets no connection. A plain close would reset those in the kernel's queue,
// whose clients could not tell whether their requests had been read. So the queue is first kept from growing, and
// served. A client that comes meanwhile hears nothing, tries again as TCP does, and is then refused.
func (l *Listener) CloseGracefully() {
	_ = l.acceptQueue.Control(func(fd uintptr) {
		filter := &unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]}
		// If this fails, a reset is only more likely.
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter)
	})
	time.Sleep(handshakeTime)
	deadline := time.Now().Add(10 * time.Second)
	for waiting := true; waiting && time.Now().Before(deadline); {
		waiting = false
		_ = l.acceptQueue.Control(func(fd uintptr) { waiting = hasQueuedConns(fd) || l.accepting.Load() })
		time.Sleep(sweepEvery)
	}
	_ = l.Close()
}

// Empty reports whether every connection has been closed, including those that a handler hijacked.
func (l *Listener) Empty() bool {
	for range l.conns.Range {
		return false
	}
	return true
}
