package listener

import "time"

// This file serves a router that hands its listening socket to its successor.

// stolenAfter is how long an accept waits for a connection that was in the queue. If it does not come, another process has taken it.
const stolenAfter = 10 * time.Millisecond

// CloseIdle closes the connections that have sent nothing for some time since their last answer.
// A client that is in the midst of its work has no such connection, so it loses no request to the close.
func (l *Listener) CloseIdle(quiet time.Duration) {
	for key := range l.conns.Range {
		c := key.(*Conn)
		c.charge.mu.Lock()
		isQuiet := c.charge.bytes > 0 && c.charge.read == 0 && now()-c.charge.since > moment(quiet)
		c.charge.mu.Unlock()
		if isQuiet && c.socket.serverWaiting.Load() {
			_ = c.Close()
		}
	}
}
