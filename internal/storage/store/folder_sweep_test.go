package store

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
)

// Each process that shares a folder sweeps tmp/ before its first put.
func TestAPutSurvivesAnothersSweepOfAbandonedFiles(t *testing.T) {
	t.Parallel()
	f, err := NewFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		sweeps.Go(func() {
			for ctx.Err() == nil {
				if err := f.removeAbandoned(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := range 30 {
		if err := f.publish(filepath.Join(objectFolder, fmt.Sprint(i)), nil); err != nil {
			t.Fatalf("put %d: %v", i, err)
		}
	}
}
