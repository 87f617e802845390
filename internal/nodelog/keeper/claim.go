package keeper

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// A claim is the path of an empty file, which shows that no later keeper has started in a shared folder. The empty claim always holds.
//
// A lock would not do, since a rebuild must be able to supersede a node that is frozen.
type claim string

const claimPrefix = "claim-"

var errTakenOver = errors.New("another process has taken over the keeper's folder")

// takeOver makes a claim, and ends all others. If it fails, the claim does not hold.
func takeOver(dir string) (claim, error) {
	own := filepath.Join(dir, claimPrefix+rand.Text())
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return claim(own), err
	}
	if err := os.WriteFile(own, nil, 0o600); err != nil {
		return claim(own), err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if strings.HasPrefix(file.Name(), claimPrefix) && path != own {
			err = errors.Join(err, os.Remove(path))
		}
	}
	if err != nil {
		os.Remove(own)
	}
	return claim(own), err
}

// holds opens the file, since a network file system may answer a stat from its cache.
func (c claim) holds() bool {
	if c == "" {
		return true
	}
	fd, err := syscall.Open(string(c), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	syscall.Close(fd)
	return true
}
