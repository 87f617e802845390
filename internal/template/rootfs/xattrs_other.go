//go:build !linux

package rootfs

// xattrs returns none, since the attributes of another system mean nothing in the guest.
func xattrs(string) (map[string]string, error) { return nil, nil }
