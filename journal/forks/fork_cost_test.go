//go:build ignore

package test

// To measure forks, copy this to test/ without its first line, and run
//
//	go test ./test -run ForkCost -v -timeout 30m

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestForkCost(t *testing.T) {
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 4, Args: append([]string{"--node-cache", "512MiB"}, unharmed...)})
	counter := func(name string) float64 {
		resp, err := r.Client(0).Do(t.Context(), http.MethodGet, "/metrics", nil, nil)
		rig.Check(t, err)
		n, _ := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(resp.Body)[1]), 64)
		return n
	}
	measure := func(what string, before func(), do func()) {
		const runs = 20
		var took []time.Duration
		var stored, fetched float64
		for range runs {
			before()
			s, f, began := counter("torpor_store_stored_bytes_total"), counter("torpor_store_fetched_bytes_total"), time.Now()
			do()
			took = append(took, time.Since(began).Round(100*time.Microsecond))
			stored, fetched = stored+counter("torpor_store_stored_bytes_total")-s, fetched+counter("torpor_store_fetched_bytes_total")-f
		}
		slices.Sort(took)
		t.Logf("%-44s p50 %8v  worst %8v  stored %6.0f KiB  fetched %6.0f KiB", what, took[runs/2], took[runs-1], stored/runs/1024, fetched/runs/1024)
	}
	tiny := model.Shape{Memory: 1 << 20, Read: 128 << 10, Rewrite: 64 << 10, Run: 64 << 10, Files: 10, ReadFiles: 2, EditFiles: 1, FileBytes: 4096}
	for _, shape := range []model.Shape{tiny, model.Full} {
		t.Log(shape.Size()>>20, "MiB")
		a := r.modelled(t, shape)
		for range 6 {
			a.pause(client.DropAll)
			a.work()
		}
		measure("a pause, after a request", func() { a.work() }, func() { a.pause(client.DropNothing) })
		measure("a fork of a running source, after a request", func() { a.work() }, func() { a.fork() })
		a.pause(client.DropNothing)
		measure("a fork of a sleeping source", func() {}, func() { a.fork() })
		measure("100 forks in a call", func() {}, func() {
			var ids []string
			for range 100 {
				ids = append(ids, rig.NewName("fork"))
			}
			_, err := a.router().Fork(t.Context(), a.id, ids...)
			rig.Check(t, err)
		})
		measure("a snapshot", func() {}, func() {
			_, err := a.router().Snapshot(t.Context(), a.id, rig.NewName("snapshot"))
			rig.Check(t, err)
		})
		measure("the source's wake from the store", func() { a.pause(client.DropAll) }, func() { a.work() })
		var f *actor
		measure("a fork's first wake, from the store", func() {
			if f != nil {
				f.delete()
				a.work()
			}
			a.pause(client.DropAll)
			f = a.fork()
		}, func() {
			r := f.do(http.MethodPost, "/http/work", marshal(a.model.Next())).ok()
			rig.Equal(t, "Torpor-Woke-From", r.wokeFrom(), "remote")
		})
		measure("a fork's first save", func() {
			f.delete()
			f = a.fork()
			f.do(http.MethodPost, "/http/work", marshal(a.model.Next())).ok()
		}, func() { f.pause(client.DropNothing) })
		last := &modelled{a.fork(), a.model}
		a.delete()
		last.audit()
		fmt.Println("the last fork has every byte")
	}
}
