//go:build ignore

// Measures how late refusals are when a cluster has too little processor time. It needs root and `make build rootfs`.
//
// The cluster and its neighbours run on the processors that -cpus names, and this program runs on the others.
// Every worker is taken by a busy guest, so each request for another actor is held and then refused.
//
//	go run journal/starvation/main.go -guests spin -neighbours 6 -weight 32
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

var (
	program    = flag.String("program", "bin/torpor", "the program to measure")
	cpus       = flag.String("cpus", "30,31", "the processors of the cluster and its neighbours")
	nodes      = flag.Int("nodes", 1, "nodes")
	workers    = flag.Int("workers", 3, "workers of each node")
	guests     = flag.String("guests", "spin", "what each guest does: idle, spin (8 processes) or write (it rewrites 128 MiB without end)")
	neighbours = flag.Int("neighbours", 0, "spinning processes outside Torpor")
	weight     = flag.Int("weight", 0, "each neighbour gets a cgroup that weighs so many threads; with 0 they share the cluster's session")
	clients    = flag.Int("clients", 20, "requests that are held at once")
	wait       = flag.Duration("wait", time.Second, "their Torpor-Wait")
	length     = flag.Duration("for", 20*time.Second, "how long to measure")
	trace      = flag.String("trace", "", "write an execution trace of the first node to this file")
)

// bystander is the one guest that only answers requests. It shows what the servers' priority costs a guest.
const bystander = "busy-0"

const guest = `
import http.server, os, threading
def write():
    block = os.urandom(1 << 19).hex().encode()
    heap, n = bytearray(128 << 20), 0
    while True:
        for at in range(0, len(heap), len(block)):
            heap[at:at + len(block)] = block[n % 4001:] + block[:n % 4001]
        n += 1
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/spin":
            os.system("for i in 1 2 3 4 5 6 7 8; do sh -c 'while :; do :; done' & done")
        if self.path == "/write":
            threading.Thread(target=write).start()
        self.send_response(200)
        self.send_header("Torpor-Keep-Awake", "30m")
        self.send_header("Content-Length", "0")
        self.end_headers()
http.server.HTTPServer(("", 8080), Handler).serve_forever()
`

func main() {
	flag.Parse()
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "torpor-starve-"))
	defer os.RemoveAll(dir)
	script := fmt.Sprintf("#!/bin/sh\nexec taskset -c %s %s \"$@\"\n", *cpus, must(filepath.Abs(*program)))
	check(os.WriteFile(dir+"/confined", []byte(script), 0o700))
	running := must(localcluster.Launch(ctx, localcluster.Options{Program: dir + "/confined", Dir: dir + "/cluster", Nodes: *nodes, Workers: *workers,
		Args: []string{"--checkpoint-every", "2s", "--node-memory", "4GiB", "--node-cache", "256MiB", "--deny-egress", "0.0.0.0/0,::/0"}}))
	defer running.Stop()
	api := running.Client(0)

	files := io.MultiReader(model.TarEntry("guest.py", []byte(guest)), must(os.Open("build/rootfs.tar")))
	must(api.CreateTemplate(ctx, "guest", client.Spec{Command: []string{"python3", "/guest.py"}}, files))
	var waiting []string
	for i := range *clients {
		waiting = append(waiting, fmt.Sprint("waiting-", i))
	}
	for some := range slices.Chunk(waiting, 500) {
		check(api.CreateActors(ctx, some, "guest"))
	}
	for _, path := range []string{"/idle", "/" + *guests} {
		for i := range *nodes * *workers {
			id := fmt.Sprint("busy-", i)
			if id == bystander && path != "/idle" {
				continue
			}
			check(api.CreateActor(ctx, id, "guest"))
			check(must(api.Call(ctx, id, "GET", path, http.Header{"Torpor-Wait": {"2m"}}, nil)).Err())
			if path == "/idle" {
				defer api.DeleteActor(ctx, id)
			}
		}
	}
	for i := range *neighbours {
		defer startNeighbour(i)()
	}
	defer must(cgroup.Prioritize(dir))() // or this program's own delays on a busy machine would count as lateness
	if *trace != "" {
		go func() {
			path := fmt.Sprint("/debug/pprof/trace?seconds=", int(length.Seconds()/2))
			check(os.WriteFile(*trace, must(api.Do(ctx, "GET", path, nil, nil)).Body, 0o600))
		}()
	}

	pid := running.Info().Role(localcluster.RoleNode)[0].PID
	ranBefore, waitedBefore := schedulerTimes(pid)
	calls := make(chan []time.Duration)
	go func() { calls <- callBystander(api) }()
	lateness, codes := measure(running, waiting)
	ran, waited := schedulerTimes(pid)
	slices.Sort(lateness)
	inTime, _ := slices.BinarySearch(lateness, time.Second)
	fmt.Printf("%d refusals, %.1f%% late; median %.2f s, worst %.2f s; the first node ran %.1f s, and its threads waited %.1f s; %v\n",
		len(lateness), 100*float64(len(lateness)-inTime)/float64(len(lateness)), lateness[len(lateness)/2].Seconds(),
		lateness[len(lateness)-1].Seconds(), (ran - ranBefore).Seconds(), (waited - waitedBefore).Seconds(), codes)
	took := <-calls
	fmt.Printf("\tthe bystander: %d calls; median %.2f s, worst %.2f s\n", len(took), took[len(took)/2].Seconds(), took[len(took)-1].Seconds())
}

// callBystander returns how long each call took, sorted.
func callBystander(api *client.Client) (took []time.Duration) {
	for end := time.Now().Add(*length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		must(api.Call(context.Background(), bystander, "GET", "/idle", http.Header{"Torpor-Wait": {length.String()}}, nil))
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	return took
}

// measure keeps one request held for each actor. It returns how long after its wait each refusal came, and counts the outcomes.
func measure(running *localcluster.Running, actors []string) (lateness []time.Duration, codes map[string]int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	codes = map[string]int{}
	end := time.Now().Add(*length)
	for i, id := range actors {
		api := running.Client(i % *nodes)
		all.Go(func() {
			defer api.HTTP.CloseIdleConnections()
			time.Sleep(rand.N(*wait))
			for time.Now().Before(end) {
				written := make(chan time.Time, 4)
				hooks := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written <- time.Now() }}
				ctx := httptrace.WithClientTrace(context.Background(), hooks)
				resp, err := api.Open(ctx, "GET", client.ActorPath(id, "/"), http.Header{"Torpor-Wait": {wait.String()}}, nil)
				mu.Lock()
				if err != nil {
					codes["failed"]++
				} else if code := resp.Header.Get("Torpor-Error"); code == "" {
					codes["served"]++
				} else {
					codes[code]++
					lateness = append(lateness, time.Since(<-written)-*wait)
				}
				mu.Unlock()
				if err == nil {
					io.Copy(io.Discard, resp.Body)
					resp.Body.Close()
				}
				time.Sleep(time.Second) // the least Retry-After
			}
		})
	}
	all.Wait()
	return lateness, codes
}

func startNeighbour(n int) (stop func()) {
	cmd := exec.Command("taskset", "-c", *cpus, "sh", "-c", "while :; do :; done")
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	group := must(cgroup.Own()).Child(fmt.Sprint("starve-", os.Getpid(), "-", n))
	if *weight > 0 {
		check(group.Make())
		check(group.Weigh(*weight))
		check(os.WriteFile(group.CPU+"/cgroup.procs", fmt.Append(nil, cmd.Process.Pid), 0))
	}
	return func() {
		cmd.Process.Kill()
		cmd.Wait()
		check(group.Remove())
	}
}

// schedulerTimes returns how long a process's threads have run, and how long they have waited for a processor.
func schedulerTimes(pid int) (ran, waited time.Duration) {
	for _, path := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) {
		text, _ := os.ReadFile(path) // a thread may end
		if fields := strings.Fields(string(text)); len(fields) == 3 {
			ran += time.Duration(must(strconv.Atoi(fields[0])))
			waited += time.Duration(must(strconv.Atoi(fields[1])))
		}
	}
	return ran, waited
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
