// cr measures chained restore -> request -> dump cycles. See ../README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const lab, rootfs, scratch = "/opt/criu-prototype", lab + "/rootfs", lab + "/mnt"

var (
	mode     = flag.String("mode", "ours", "eager | lazy (stock lazy-pages) | ours")
	ownNet   = flag.Bool("ownnet", false, "CRIU dumps and recreates the netns (default: the worker's warm one)")
	cycles   = flag.Int("n", 10, "cycles")
	skip     = flag.Int("skip", 0, "leave the first cycles out of the statistics")
	par      = flag.Int("par", 1, "actors cycling at once")
	ahead    = flag.Int("ahead", 16, "pages per demand fault")
	prefetch = flag.Bool("prefetch", true, "prefetch the working set")
	rtt      = flag.Duration("rtt", 0, "added to each demand fault")
	spin     = flag.Duration("spin", 0, "poll this long after a fault")
	userNS   = flag.Bool("userns", false, "also a user namespace (0 -> 100000)")
	sabotage = flag.Bool("sabotage", false, "negative control: ignore madvise and munmap events")
	logLevel = flag.Int("v", 1, "CRIU log level")
	show     = flag.Bool("show", false, "print responses; no control run")
	moveWork = flag.Bool("movework", false, "restore on a copy of /data, as on another node")
	statsMu  sync.Mutex
	stats    = map[string][]float64{}
	order    []string
)

func ms(t time.Time) float64 { return float64(time.Since(t)) / 1e6 }
func cpuMS() float64 {
	return get(strconv.ParseFloat(strings.TrimSpace(string(get(os.ReadFile(os.Getenv("CR_CG")+"/cpuacct.usage")))), 64)) / 1e6
}

func httpGet(path string) (string, error) {
	s := get(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(s)
	unix.SetsockoptTimeval(s, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 8})
	if err := unix.Connect(s, &unix.SockaddrInet4{Port: 8080, Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return "", err
	}
	unix.Write(s, []byte("GET "+path+" HTTP/1.0\r\n\r\n"))
	var all []byte
	for b := make([]byte, 4096); ; {
		n, err := unix.Read(s, b)
		if err == unix.EINTR {
			continue
		} else if n <= 0 {
			_, body, _ := strings.Cut(string(all), "\r\n\r\n")
			return body, err
		}
		all = append(all, b[:n]...)
	}
}

type actor struct {
	dir, work string
	pid, gen  int
	nets      [2]int
	pg        *pager
	rec       func(string, float64)
}

func (a *actor) enter() {
	if *ownNet {
		fd := get(unix.Open(fmt.Sprintf("/proc/%d/ns/net", a.pid), unix.O_RDONLY|unix.O_CLOEXEC, 0))
		must(unix.Setns(fd, unix.CLONE_NEWNET))
		unix.Close(fd)
	}
}
func (a *actor) leave() { must(unix.Setns(a.nets[a.gen%2], unix.CLONE_NEWNET)) }
func (a *actor) get(path string) (string, error) {
	a.enter()
	defer a.leave()
	return httpGet(path)
}
func (a *actor) reap() {
	for _, err := unix.Wait4(a.pid, nil, unix.WALL, nil); err == unix.EINTR; _, err = unix.Wait4(a.pid, nil, unix.WALL, nil) {
	}
	a.pid = 0
}
func (a *actor) kill() {
	if a.pid > 0 {
		unix.Kill(a.pid, unix.SIGKILL)
		a.reap()
	}
}

func start(name string) *actor {
	runtime.LockOSThread()
	a := &actor{dir: scratch + "/" + name, work: lab + "/works/" + fmt.Sprint(os.Getpid(), name), rec: func(string, float64) {}}
	must(os.MkdirAll(a.work, 0o777))
	must(os.Chmod(a.work, 0o777))
	for i := range a.nets { // a private TCP hash table: CRIU scans it twice per dump
		unix.Close(newNetns())
		must(os.WriteFile("/proc/sys/net/ipv4/tcp_child_ehash_entries", []byte("1024"), 0))
		a.nets[i] = newNetns()
	}
	a.leave()
	a.pid = spawn(a.work, *ownNet, flag.Args())
	for range 600 {
		time.Sleep(50 * time.Millisecond)
		if _, err := a.get("/ping"); err == nil {
			time.Sleep(20 * time.Millisecond)
			return a
		}
	}
	a.kill()
	panic("actor did not start: " + string(get(os.ReadFile(a.work+"/log"))))
}

func (a *actor) images() string { return fmt.Sprint(a.dir, "/", a.gen) }

func (a *actor) dump() {
	a.gen++
	must(os.MkdirAll(a.images(), 0o755))
	t, c := time.Now(), cpuMS()
	spaces := map[int]*space{}
	get(criu(a.images(), a.pid, []string{"external mnt[/usr]:usr", "external mnt[/data]:work"}, func(ev string) {
		if ev == "post-dump" && a.pg != nil {
			a.pg.identify(a.pid, spaces)
		}
	}))
	a.reap()
	if a.pg != nil {
		a.pg.close()
	}
	var lazy, eager uint64
	if *mode == "ours" {
		lazy, eager = merge(a.images(), a.gen, spaces)
	}
	a.rec("dump ms", ms(t))
	a.rec("cpu dump ms", cpuMS()-c)
	var total, idx int64
	for _, e := range get(os.ReadDir(a.images())) {
		if n := get(e.Info()).Size(); strings.HasPrefix(e.Name(), "index-") {
			idx += n
		} else if strings.HasSuffix(e.Name(), ".img") {
			total += n
		}
	}
	a.rec("written MiB", float64(total+idx)/(1<<20))
	if *mode == "ours" {
		a.rec(" dirty anon MiB", float64(lazy)/256)
		a.rec(" eager MiB", float64(eager)/256)
		a.rec(" index KiB", float64(idx)/1024)
	} else {
		os.RemoveAll(fmt.Sprint(a.dir, "/", a.gen-1))
	}
	if *moveWork {
		must(exec.Command("sh", "-c", `mv $0 $0.old && cp -a $0.old $0 && rm -rf $0.old`, a.work).Run())
	}
	a.leave() // the other netns: another worker
}

func (a *actor) resume(path string) string {
	t, c := time.Now(), cpuMS()
	conf := []string{"external mnt[usr]:/usr", "external mnt[work]:" + a.work}
	var daemon *exec.Cmd
	if *mode != "eager" {
		conf = append(conf, "lazy-pages")
	}
	if *mode == "ours" {
		a.pg = startPager(a.dir, a.images())
	} else if *mode == "lazy" {
		r, w, _ := os.Pipe()
		daemon = criuCmd("lazy-pages", "-D", a.images(), "--status-fd", "3")
		daemon.ExtraFiles = []*os.File{w}
		must(daemon.Start())
		w.Close()
		r.Read(make([]byte, 1))
		r.Close()
	}
	a.pid = get(criu(a.images(), 0, conf, func(ev string) {
		if ev == "post-restore" && a.pg != nil {
			a.pg.arm()
		}
	}))
	a.rec("restore ms", ms(t))
	r, err := a.get(path)
	if err != nil {
		out, _ := exec.Command("sh", "-c", `cd /proc/$0; cat wchan stack syscall; grep State status; ss -tnp; tail -5 $1/log`, fmt.Sprint(a.pid), a.work).CombinedOutput()
		panic(fmt.Sprintf("gen %d: %v\n%s", a.gen, err, out))
	}
	a.rec("first response ms", ms(t))
	if daemon != nil {
		must(daemon.Wait())
		a.rec("all pages in ms", ms(t))
	}
	a.rec("cpu resume+req ms", cpuMS()-c)
	if p := a.pg; p != nil {
		a.rec(" prefetch ms", float64(p.prefetchTime)/1e6)
		a.rec(" prefetch MiB", float64(p.prefetched.Load())/256)
		a.rec(" demand MiB", float64(p.demand.Load())/256)
		a.rec(" demand faults", float64(p.faults.Load()))
		a.rec(" zero faults", float64(p.zeroFaults.Load()))
		a.rec(" unmap/remap events", float64(p.events.Load()))
		a.rec(" forks", float64(p.forks.Load()))
	}
	return r
}

func record(k string, v float64) {
	statsMu.Lock()
	defer statsMu.Unlock()
	if *par > 1 && strings.HasPrefix(k, "cpu") {
		return
	}
	if stats[k] == nil {
		order = append(order, k)
	}
	stats[k] = append(stats[k], v)
}

func main() {
	if len(os.Args) > 3 && os.Args[1] == "init" {
		sandboxInit(os.Args[2], os.Args[3] == "true", os.Args[4:])
	}
	flag.Parse()
	criuCmd("check").Run() // fills the kernel-feature cache in /run
	var want []string
	var wg, ready, timed sync.WaitGroup
	ready.Add(*par)
	timed.Add(*par)
	if !*show { // the same requests, never checkpointed
		ready.Go(func() {
			a := start("control")
			defer a.kill()
			for range *cycles {
				t := time.Now()
				want = append(want, get(a.get("/req")))
				record("warm request ms", ms(t))
			}
			want = append(want, get(a.get("/sum")))
		})
	}
	for i := range *par {
		wg.Go(func() {
			a := start(fmt.Sprint("a", i))
			defer a.kill()
			a.dump()
			ready.Done()
			ready.Wait()
			check := func(n int, got string) {
				if *show {
					fmt.Println(n, got)
				} else if got != want[n] {
					panic(fmt.Sprintf("MISMATCH at %d: %q, want %q", n, got, want[n]))
				}
			}
			for n := range *cycles {
				if n >= *skip {
					a.rec = record
				}
				check(n, a.resume("/req"))
				time.Sleep(time.Millisecond)
				a.dump()
			}
			timed.Done()
			timed.Wait()
			time.Sleep(5 * time.Millisecond)
			*rtt, *ahead = 0, 16 // the final checksum is not timed
			a.rec = func(string, float64) {}
			check(*cycles, a.resume("/sum"))
		})
	}
	ready.Wait()
	t, c := time.Now(), cpuMS()
	timed.Wait()
	n := float64(*par * *cycles)
	line := fmt.Sprintf("%.1f cycles/s, cpu %.1f ms/cycle", n/ms(t)*1e3, (cpuMS()-c)/n)
	wg.Wait()
	fmt.Printf("== %s\n   %s; responses and final checksum equal to control: %v\n  ", strings.Join(os.Args[1:], " "), line, !*show)
	for _, k := range order {
		v := slices.Sorted(slices.Values(stats[k]))
		if v[len(v)-1] > 0 {
			fmt.Printf(" %s %.1f/%.1f", strings.TrimSpace(k), v[len(v)/2], v[len(v)-1])
			if len(v) >= 200 && k == "first response ms" {
				fmt.Printf(" (p99 %.1f)", v[len(v)*99/100])
			}
			fmt.Print(";")
		}
	}
	fmt.Println()
}
