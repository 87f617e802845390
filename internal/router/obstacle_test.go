package router

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
)

func TestARequestBehindAForkIsToldOfAFullStore(t *testing.T) {
	var isFull, refused atomic.Bool
	full := func() bool {
		refused.Store(isFull.Load())
		return isFull.Load()
	}
	g := newRig(t, 1, 2, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) { return crampedGuest{guest, full}, nil }}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/hold")), "1")
	isFull.Store(true)
	var forking sync.WaitGroup
	defer forking.Wait()
	defer isFull.Store(false)
	forking.Go(func() { _, _ = g.fork(0, a, "f", func(r *Request) { r.Wait = 5 * time.Minute }) })
	g.await(refused.Load)
	tries := 0
	g.await(func() bool {
		tries++
		behind := call(a, fmt.Sprint("behind-", tries), "/")
		behind.Wait = 300 * time.Millisecond
		return strings.Contains(fmt.Sprint(g.do(0, behind).err), "no room")
	})
}
