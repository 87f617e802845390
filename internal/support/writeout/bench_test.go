package writeout

import (
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// BenchmarkALogBesidePacks times a log's syncs while 16 packs are written at once. TMPDIR chooses the disk.
func BenchmarkALogBesidePacks(b *testing.B) {
	pack := make([]byte, 4<<20)
	rand.Read(pack)
	b.Run("at once", func(b *testing.B) { timeLog(b, pack, (*os.File).Sync) })
	b.Run("in pieces", func(b *testing.B) { timeLog(b, pack, func(f *os.File) error { return Sync(f, 0, int64(len(pack))) }) })
}

func timeLog(b *testing.B, pack []byte, sync func(*os.File) error) {
	const packs = 16
	log := create(b, 0)
	var waits []time.Duration
	b.SetBytes(packs * int64(len(pack)))
	for b.Loop() {
		var writers errgroup.Group
		for range packs {
			f := create(b, 0)
			writers.Go(func() error {
				_, err := f.Write(pack)
				return errors.Join(err, sync(f))
			})
		}
		done := make(chan error, 1)
		go func() { done <- writers.Wait() }()
		for len(done) == 0 {
			began := time.Now()
			_, err := log.WriteAt(pack[:512], 0)
			if err := errors.Join(err, log.Sync()); err != nil {
				b.Fatal(err)
			}
			waits = append(waits, time.Since(began))
		}
		if err := <-done; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(slices.Max(waits).Seconds()*1000, "ms/slowest-sync")
}
