//go:build ignore

package collect

// To measure pins, copy this to internal/service/gc without its first line, and run
//
//	go test ./internal/service/gc -run PinCost -v

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestPinCost(t *testing.T) {
	for _, shape := range []string{"one checkpoint", "1,000 checkpoints", "a line"} {
		t.Run(shape, func(t *testing.T) {
			w := newForkWorld(t)
			c := w.clan(0)
			lastingBytes := func() (n int) {
				err := w.reg.LastingKeys(w.ctx, func(change registry.Change) error {
					n += len(change.Key) + len(change.Value)
					return nil
				})
				return must(n, err)
			}
			source := c.create("box")
			scribble(c.wake(source).image.Disk, 25_000)
			c.write(source, 48)()
			before := lastingBytes()
			for range 1000 {
				if shape != "one checkpoint" {
					c.write(source, 8)()
				}
				if fork := c.fork(source, 1); shape == "a line" {
					c.delete(source)
					source = fork
				}
			}
			w.drain()
			head := first(w.reg.Get(w.ctx, source)).Head.Root
			report := fmt.Sprintf("%d bytes of records and pins; %d packs, of which the last head names %d",
				lastingBytes()-before, len(w.stored()), len(w.named(head)))
			began := time.Now()
			must(w.reg.Unpinned(w.ctx, head.Pack.Owner, []actor.PackID{{Owner: head.Pack.Owner, Fence: 99}}))
			report += fmt.Sprint("; to prove a pack free: ", time.Since(began))
			c.deleteAll()
			began = time.Now()
			w.endsEmpty()
			t.Log(report, "; to free all:", time.Since(began))
		})
	}
}
