// Package stack sizes a new goroutine's stack.
package stack

// room is a little under the 32 KiB that a read of a checkpoint takes.
const room = 24 << 10

// Grow gives the caller's goroutine a stack that a read of a checkpoint fits in. It is for a new goroutine that a guest waits for.
// Go would double the stack several times on the way down, and each time adjust every frame, which took a fifth of a fault's
// processor time. See journal/heavy-tails.md.
func Grow() { reserve(-1) }

// reserve has a large frame, which it touches only if i is not negative.
//
//go:noinline
func reserve(i int) byte {
	if i < 0 {
		return 0
	}
	var frame [room]byte
	frame[i] = 1
	return frame[i/2]
}
