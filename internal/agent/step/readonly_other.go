//go:build !linux

package step

import "errors"

// readOnlyView is never called here: a step runs only in a guest.
func readOnlyView([]Mount) (root string, err error) { return "", errors.ErrUnsupported }
