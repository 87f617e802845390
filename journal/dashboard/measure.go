//go:build ignore

// Measure weighs a full count against a sample, and records with timelines of several sizes,
// on the registry of a `torpor up` that has the actors agent-0 to agent-1999999.
//
//	go run journal/dashboard/measure.go DIR MEMBER_ADDR
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func spread(d []time.Duration) string {
	slices.Sort(d)
	at := func(i int) time.Duration { return d[i].Round(100 * time.Microsecond) }
	return fmt.Sprintf("n %d, p50 %v, p99 %v, most %v", len(d), at(len(d)/2), at(len(d)*99/100), at(len(d)-1))
}

// steps rewrites some records for a while, with so many bytes of timeline.
func steps(r *registry.Registry, writers, bytes int, d time.Duration) string {
	var all sync.WaitGroup
	took := make([][]time.Duration, writers)
	for i := range writers {
		all.Go(func() {
			rec, _, err := r.Actors().Get(ctx, actor.ID(fmt.Sprint("agent-", 1_500_000+i*1009)))
			rec.Timeline = must(strings.Repeat("x", bytes), err)
			for end := time.Now().Add(d); time.Now().Before(end); {
				began := time.Now()
				rec, _, err = r.Steps().Apply(ctx, ownership.Step{Record: rec})
				took[i] = append(took[i], must(time.Since(began), err))
			}
		})
	}
	all.Wait()
	return spread(slices.Concat(took...))
}

func main() {
	secret := strings.TrimSpace(string(must(os.ReadFile(localcluster.SecretPath(os.Args[1])))))
	r := must(registry.Connect(ctx, os.Args[2:], must(trust.New(secret)), "", nil))
	for range 3 {
		fmt.Println("no count: steps:", steps(r, 4, 0, 4*time.Second))
		for _, most := range []int64{32768, 1 << 40} {
			done := make(chan string)
			go func() { done <- steps(r, 4, 0, 4*time.Second) }()
			var took []time.Duration
			var n int64
			for range 3 {
				time.Sleep(500 * time.Millisecond)
				began := time.Now()
				count, _, err := r.Actors().Count(ctx, most)
				n, took = count, append(took, must(time.Since(began), err))
			}
			fmt.Printf("count of at most %d gave %d: %s; steps: %s\n", most, n, spread(took), <-done)
		}
		for _, bytes := range []int{0, 180, 2000} {
			fmt.Printf("%d bytes, 64 writers for 3 s: %s\n", bytes, steps(r, 64, bytes, 3*time.Second))
		}
	}
}
