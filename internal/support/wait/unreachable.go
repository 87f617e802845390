package wait

import (
	"errors"
	"syscall"
)

// IsUnreachable reports whether the network has said that it cannot reach an address. A new connection then fails at once,
// while one that exists goes on waiting, just as if its packets were dropped.
func IsUnreachable(err error) bool {
	return errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EHOSTDOWN)
}
