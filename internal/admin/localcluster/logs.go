package localcluster

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A log is rotated once it has maxLogBytes, and is looked at every rotateEvery. Both are judgements.
const (
	maxLogBytes = 64 << 20
	rotateEvery = 10 * time.Second
)

// keepRotating bounds the logs of the processes until ctx ends.
func (r *run) keepRotating(ctx context.Context, logs []string) {
	for wait.Sleep(ctx, rotateEvery) == nil {
		for _, path := range logs {
			if err := rotate(path, maxLogBytes); err != nil {
				r.Log.Warn("cannot rotate a log", "log", path, "error", err)
			}
		}
	}
}

// rotate moves the contents of a log that has limit bytes or more to a file whose name ends in ".1".
//
// It copies and truncates, because SeaweedFS cannot be told to open its log again. Each process appends, and so goes on at the start.
// A line that is written between the end of the copy and the truncation is lost.
func rotate(path string, limit int64) error {
	if info, err := os.Stat(path); err != nil || info.Size() < limit {
		return nil // The process's folder may be away, as when its disk is replaced.
	}
	log, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	older, err := os.OpenFile(path+".1", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer older.Close()
	_, err = io.Copy(older, log)
	// The log is emptied even if the copy has failed, since a full disk is the likely cause.
	return errors.Join(err, log.Truncate(0))
}
