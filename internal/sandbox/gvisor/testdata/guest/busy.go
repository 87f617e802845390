package main

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// busy keeps memory, processes and loopback connections changing until rest. Any error ends the guest.
func init() {
	var resting atomic.Bool
	var workers sync.WaitGroup
	ops["busy"] = func(args) any {
		for _, work := range []func(i int){
			func(i int) { ops[[]string{"write", "read", "free", "pipe"}[i%4]](args{"50", "5", fmt.Sprint(i)}) },
			func(int) { ops["run"](args{"quit"}) },
			func(int) { ops["churn"](args{"1"}) },
		} {
			workers.Go(func() {
				for i := 0; !resting.Load(); i++ {
					work(i)
				}
			})
		}
		return "ok"
	}
	ops["rest"] = func(args) any {
		resting.Store(true)
		workers.Wait()
		return "ok"
	}
}
