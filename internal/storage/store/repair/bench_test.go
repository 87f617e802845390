package repair_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// BenchmarkDefaults times each of repair's jobs as shipped, with four nodes, four servers and
// 512 MiB of packs. It takes three minutes: go test -run - -bench . -benchtime 1x
func BenchmarkDefaults(b *testing.B) {
	r := &rig{Cluster: NewCluster(b, 4), t: b}
	r.st = r.Store("")
	var wg sync.WaitGroup
	b.Cleanup(wg.Wait)
	nodes := []string{"1", "2", "3", "4"}
	for _, self := range nodes {
		quick := r.config(r.Store(""))
		wg.Go(func() {
			repair.Run(b.Context(), repair.Config{Store: quick.Store, Check: quick.Check, Dead: quick.Dead, Stats: quick.Stats, Log: quick.Log,
				Self: self, Nodes: func() []string { return nodes }})
		})
	}
	idle := func(name string, d time.Duration) {
		before := r.CPUSeconds()
		time.Sleep(d)
		b.ReportMetric(100*(r.CPUSeconds()-before)/d.Seconds(), name)
	}
	until := func(name string, done func(packs, bytes int64) bool, of ...*Server) {
		start := time.Now()
		for {
			var packs, bytes int64
			for _, s := range of {
				status, err := s.Status(b.Context())
				Must(b, err)
				for _, v := range status.Volumes {
					packs += int64(v.Puts - v.Deletes)
					bytes += v.Bytes
				}
			}
			if done(packs, bytes) {
				b.ReportMetric(time.Since(start).Seconds(), name)
				return
			}
			time.Sleep(250 * time.Millisecond)
		}
	}

	const packs, size = 2 * seaweed.Volumes, 2 << 20
	time.Sleep(6 * time.Second)
	idle("empty-%core", 15*time.Second)
	r.put(packs, size)
	time.Sleep(12 * time.Second)
	idle("scrubbing-%core", 20*time.Second)
	whole := func(n, _ int64) bool { return n >= 3*packs }

	r.Servers[0].Kill()
	Must(b, os.RemoveAll(r.Servers[0].Config.Dir))
	r.Servers[0].Start()
	until("wiped-s", whole, r.Servers...)
	r.Servers[0].Kill()
	until("lost-s", whole, r.Servers[1:]...)
	r.collect(r.live[packs/4:])
	until("vacuum-s", func(_, bytes int64) bool { return bytes < 3*packs/4*size*105/100 }, r.Servers[1:]...)
}
