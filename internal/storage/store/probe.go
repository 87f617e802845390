package store

import (
	"cmp"
	"context"
	"errors"
)

// A Prober is a folder or a bucket, neither of which has a server to examine.
type Prober interface {
	// Probe returns nil if the store takes a write. It stores no pack.
	Probe(ctx context.Context) error
}

// Probe implements Prober.
func (s *S3) Probe(ctx context.Context) error { return cmp.Or(s.Contested(), s.CheckPuts(ctx)) }

// Probe implements Prober. Callers share one write, since a disk that stalls keeps the thread of each.
func (f *Folder) Probe(ctx context.Context) error {
	select {
	case written := <-f.probes.DoChan("", func() (any, error) { return nil, f.writeProbe() }):
		return cmp.Or(f.Contested(), written.Err)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *Folder) writeProbe() error {
	if err := f.prepare(); err != nil {
		return err
	}
	tmp, name, err := f.createLocked()
	if err != nil {
		return err
	}
	defer tmp.Close()
	_, err = tmp.WriteString("probe")
	return errors.Join(err, tmp.Sync(), f.root.remove(name))
}
