//go:build ignore

// Wake measures a sandbox's cycle with the real checkpoint engine and a disk
// cache, but with no volume, registry or router. It made the tables in pager.md.
//
//	go run journal/pager/wake.go -dir DIR [-node] [-run 4096] [-heap 400]
//
// DIR/root is a Debian tree with the two guests of internal/lab/bench/model in it,
// and DIR/unlinked is an empty folder.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/gvisor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	dir    = flag.String("dir", "", "")
	builds = flag.String("builds", "bin/sandbox", "")
	node   = flag.Bool("node", false, "use the Node guest")
	heap   = flag.Int("heap", 400, "MiB")
	read   = flag.Int("read", 20, "MiB that a request reads; it rewrites a fifth as much")
	run    = flag.Int("run", 64<<10, "bytes that are read together")
	cycles = flag.Int("cycles", 30, "")
	rtt    = flag.Duration("rtt", 0, "drop the disk cache too, and delay each read of the store by this much")
	usage  = flag.String("usage", "", "a cpuacct.usage file that covers this process")
	again  = flag.Bool("again", false, "also time the request a second time, with no faults")
	each   = flag.Bool("v", false, "print each cycle")
)

type far struct{ store.Store }

func (f far) Read(ctx context.Context, id actor.PackID, off, n int, ok func([]byte) error) ([]byte, error) {
	time.Sleep(*rtt)
	return f.Store.Read(ctx, id, off, n, ok)
}

func main() {
	flag.Parse()
	ctx := context.Background()
	tmp := must(os.MkdirTemp(*dir, "run"))
	defer os.RemoveAll(tmp)
	engine := must(checkpoint.NewEngine(checkpoint.Config{Store: far{must(store.NewFolder(tmp + "/store"))},
		Dir: tmp + "/cache", CacheBytes: 4 << 30, MemoryBytes: 1 << 30, Log: slog.Default()}))
	defer engine.Close()
	pool := must(gvisor.NewPool(gvisor.Config{Builds: *builds, Dir: tmp + "/pool", Spares: 1}))
	defer pool.Close()
	rootDir, unlinked := must(os.Open(filepath.Join(*dir, "root"))), must(os.Open(filepath.Join(*dir, "unlinked")))
	spec := actor.Spec{Command: []string{"python3", "/guest.py"}, Memory: 4 << 30, CPUs: 2, Processes: 1024}
	runs, runBytes := *heap<<20 / *run, *run
	if *node {
		spec.Command, runBytes = []string{"node", "/guest.js"}, *run/4*3
	}
	pick := func(mib float64, salt uint64) []int {
		same, list := rand.New(rand.NewPCG(1, salt)), []int{}
		for i := range int(mib*(1<<20)) / *run {
			if list = append(list, same.IntN(runs)); i%5 == 0 {
				list[i] = rand.IntN(runs)
			}
		}
		return list
	}

	var root actor.Root
	var names []string
	figures := map[string][]float64{}
	for cycle := range *cycles + 1 {
		record := func(name string, v float64) {
			if *each {
				fmt.Printf("%s=%.0f ", name, v)
			}
			if cycle > 3 { // the first wakes have no working set to go by
				if figures[name] = append(figures[name], v); len(figures[name]) == 1 {
					names = append(names, name)
				}
			}
		}
		since := func(name string, t time.Time) { record(name, time.Since(t).Seconds()*1000) }
		request := map[string]any{"seed": "s", "id": cycle, "hold_ns": 0, "read_files": []int{}, "write_files": []int{},
			"read_runs": pick(float64(*read), 1), "write_runs": pick(float64(*read)/5, 2)}
		engine.Drop(actor.UID{1}, *rtt > 0)
		cpu := cpuTime()
		time.Sleep(200 * time.Millisecond) // for the spare

		began := time.Now()
		im := must(engine.Open(ctx, actor.UID{1}, root))
		box := must(pool.Start(ctx, gvisor.Options{Spec: spec, Memory: im.Memory, Build: im.Build(),
			Files:  func() (*os.File, *os.File, error) { return rootDir, unlinked, nil },
			Kernel: func() ([]byte, error) { state, _, err := im.Kernel(ctx); return state, err }}))
		since("restore", began)
		w := must(network.New(box.Link(), nil))
		if cycle == 0 {
			time.Sleep(2 * time.Second)
			post(w, "fill", map[string]any{"seed": "s", "runs": runs, "run_bytes": runBytes, "files": 0, "file_bytes": 0})
		} else {
			post(w, "work", request)
		}
		since("wake", began)
		s := box.Stats()
		record("faults", float64(s.Faults))
		record("waited", s.FaultTime.Seconds()*1000)

		if *again && cycle > 0 {
			began = time.Now()
			post(w, "work", request)
			since("again", began)
		}

		began = time.Now()
		check(box.Freeze())
		kernel := must(box.Save(nil))
		since("save", began)
		s = box.Stats()
		record("prefetchedMiB", float64(s.Prefetched)/(1<<20))
		record("faultedMiB", float64(s.Faulted)/(1<<20))
		record("writtenMiB", float64(s.Written)/(1<<20))
		record("kernelKiB", float64(len(kernel))/1024)
		record("residentMiB", float64(box.Resident())/(1<<20))
		im.SetKernel(kernel, box.Build())
		cut := im.Cut()
		root = must(cut.Save(ctx, actor.Fence(cycle+1))).Root
		cut.Committed()
		w.Close()
		began = time.Now()
		box.Close()
		since("close", began)
		im.Close()
		record("CPU", (cpuTime()-cpu)/1e6)
		if *each {
			fmt.Println()
		}
	}
	for _, name := range names {
		v := slices.Sorted(slices.Values(figures[name]))
		fmt.Printf("%s %.0f (%.0f)  ", name, v[len(v)/2], v[len(v)-1])
	}
	fmt.Println()
}

func cpuTime() float64 {
	text, _ := os.ReadFile(*usage)
	ns, _ := strconv.ParseFloat(strings.TrimSpace(string(text)), 64)
	return ns
}

func post(w *network.Network, path string, arg any) {
	conn := must(w.Dial(context.Background(), 8080))
	defer conn.Close()
	body := must(json.Marshal(arg))
	must(fmt.Fprintf(conn, "POST /%s HTTP/1.1\r\nHost: guest\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body))
	resp := must(http.ReadResponse(bufio.NewReader(conn), nil))
	if answer := must(io.ReadAll(resp.Body)); resp.StatusCode != http.StatusOK {
		panic(string(answer))
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
