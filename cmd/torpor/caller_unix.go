//go:build unix

package main

import "golang.org/x/sys/unix"

// callerID returns the id of this process's session.
func callerID() int {
	session, _ := unix.Getsid(0) // This cannot fail for the calling process.
	return session
}
