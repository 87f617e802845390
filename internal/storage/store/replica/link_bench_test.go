package replica_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// slowLink carries what all servers send to one node, in order, at 75 MB/s.
type slowLink struct {
	carried atomic.Int64

	mu   sync.Mutex
	free time.Time
}

// proxy returns an address that leads to addr through the link.
func (l *slowLink) proxy(b *testing.B, addr string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(b, err)
	b.Cleanup(func() { listener.Close() })
	go func() {
		for {
			node, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer node.Close()
				if server, err := net.Dial("tcp", addr); err == nil {
					go func() { io.Copy(server, node); server.Close() }()
					l.carry(node, server)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// carry lets a connection have 256 KiB on the link at a time, as a TCP window would.
func (l *slowLink) carry(to io.Writer, from io.Reader) {
	for buf := make([]byte, 256<<10); ; {
		n, err := from.Read(buf)
		l.carried.Add(int64(n))
		l.mu.Lock()
		if now := time.Now(); l.free.Before(now) {
			l.free = now
		}
		l.free = l.free.Add(time.Duration(n) * time.Second / 75e6)
		arrival := l.free
		l.mu.Unlock()
		time.Sleep(time.Until(arrival))
		if _, lost := to.Write(buf[:n]); err != nil || lost != nil {
			return
		}
	}
}

// BenchmarkStorm has ten wakes fetch 24 MiB each over a slow link, while a bystander faults.
// journal/priorities.md has the figures from: go test -run - -bench Storm -benchtime 1x -count 3
func BenchmarkStorm(b *testing.B) {
	const wakes, reads, size = 10, 24, 1 << 20
	c, id := NewCluster(b, 3), NewID()
	Must(b, c.Store("").Put(b.Context(), id, Pack(id, 2*size)))
	for _, name := range []string{"unordered", "ordered"} {
		b.Run(name, func(b *testing.B) {
			link := new(slowLink)
			servers := c.List()
			copies := c.Store("")
			for i := range servers {
				servers[i].Addr = link.proxy(b, servers[i].Addr)
			}
			copies.SetServers(servers)
			if name == "ordered" {
				copies.Link = new(iopriority.Link)
			}
			read := func(ctx context.Context, n int) error {
				_, err := copies.Read(ctx, id, 0, n, nil)
				return err
			}
			Must(b, read(b.Context(), 4096)) // as a manifest is

			var faults []time.Duration
			took := make([]time.Duration, wakes)
			for b.Loop() {
				var all errgroup.Group
				var left atomic.Int32
				left.Store(wakes)
				for i := range wakes {
					ctx := iopriority.With(b.Context(), iopriority.Prefetch)
					began := time.Now()
					all.Go(func() error {
						defer func() { took[i] = time.Since(began); left.Add(-1) }()
						var wake errgroup.Group
						for range reads {
							wake.Go(func() error { return read(ctx, size) })
						}
						return wake.Wait()
					})
				}
				for ; left.Load() > 0; time.Sleep(10 * time.Millisecond) {
					began := time.Now()
					Must(b, read(b.Context(), 4096))
					faults = append(faults, time.Since(began))
				}
				Must(b, all.Wait())
			}
			slices.Sort(faults)
			slices.Sort(took)
			for unit, d := range map[string]time.Duration{"fault-p50-ms": faults[len(faults)/2], "fault-max-ms": faults[len(faults)-1],
				"first-wake-ms": took[0], "middle-wake-ms": took[wakes/2], "last-wake-ms": took[wakes-1]} {
				b.ReportMetric(d.Seconds()*1e3, unit)
			}
			b.ReportMetric(float64(link.carried.Load())/float64(b.N*wakes*reads*size), "carried/wanted")
			b.ReportMetric(float64(copies.Stats().Hedges), "hedges")
		})
	}
}
