package attack

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

const floodPort, shortPort, quietPort = 7003, 7004, 7005

var small = client.Spec{Memory: 96 * mib, Disk: 384 * mib, CPUs: 1, Processes: 64, AllowEgress: []string{site, "*.wild.example", "*:1"}}

// attack runs one, by a new actor of a template.
func (r hogCluster) attack(t *testing.T, name, template string, do func(*testing.T, actor)) {
	t.Run(name, func(t *testing.T) {
		a := r.actor(t, template)
		a.must("/http/poured")
		r.beside(t, func() { do(t, a) })
	})
}

// sleeps checks that an attacker cannot keep itself from being saved, and so pin itself in RAM.
func (a actor) sleeps() {
	a.t.Helper()
	a.must("/pause?drop=true")
	a.must("/http/poured")
	a.neverRolledBack()
}

// dies checks that a request ends the guest, which then comes back.
func (a actor) dies(path, why string) {
	a.t.Helper()
	body, err := a.post("/http" + path)
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Code != "interrupted" || !strings.Contains(e.Error(), why) {
		a.t.Errorf("%s gave %.300q, %v", path, body, err)
	}
	a.must("/http/poured")
}

func TestMemoryHogs(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 3<<30, 3000)
	template := r.template(t, small)
	// Each tries for about 1 GiB: the first of its own pages, and the rest of its sentry's heap. The hog is pid 1.
	for _, hog := range []string{"anonymous?n=1000", "pipes?n=1000", "sockets?n=5000"} {
		name, _, _ := strings.Cut(hog, "?")
		r.attack(t, name, template, func(_ *testing.T, a actor) { a.dies("/"+hog, "memory") })
	}
	// These try for as much in /dev/shm, which is full at half of the guest's memory.
	for _, hog := range []string{"tmpfs?n=1000", "inodes?n=200000", "xattrs?n=17000"} {
		name, _, _ := strings.Cut(hog, "?")
		r.attack(t, name, template, func(t *testing.T, a actor) {
			contains(t, name, a.must("/http/"+hog), "no space left")
			a.sleeps()
		})
	}
	r.attack(t, "a large kernel", template, func(t *testing.T, a actor) {
		contains(t, "pipes", a.call("/pipes", "n", "30"), "done")
		a.sleeps()
	})
	r.attack(t, "open files", r.template(t, client.Spec{}), func(t *testing.T, a actor) {
		contains(t, "opening", a.call("/files", "n", "70000"), "too many open files")
		a.sleeps()
		a.sleeps()
	})
}

func TestDiskAndProcessorHogs(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 3<<30, 3000)
	template := r.template(t, small)
	r.attack(t, "disk and page cache", template, func(t *testing.T, a actor) {
		contains(t, "writing", a.call("/disk", "n", "1000"), "no space left")
		a.sleeps()
		contains(t, "reading", a.call("/read", "n", "2"), "done")
	})
	r.attack(t, "forks", r.template(t, client.Spec{Processes: 100}), func(t *testing.T, a actor) {
		if n, _ := strconv.Atoi(a.call("/fork", "n", "11")); n < 50 || n > 100 {
			t.Errorf("with a limit of 100 there are %d processes", n)
		}
		a.sleeps()
	})
	r.attack(t, "spin", template, func(_ *testing.T, a actor) {
		a.call("/spin", "n", "16")
		a.sleeps()
	})
	r.attack(t, "faults", template, func(t *testing.T, a actor) {
		a.call("/sparse", "n", "20")
		for range 12 { // This repeats until the pages are no longer prefetched.
			a.sleeps()
		}
		contains(t, "touching", a.call("/faults", "n", "20"), "done")
	})
}

func TestFloods(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 3<<30, 3000)
	template := r.template(t, small)
	r.attack(t, "stdout and stderr", template, func(t *testing.T, a actor) {
		began := time.Now()
		contains(t, "writing", a.call("/stdout", "n", "12"), "done")
		if took := time.Since(began); took < time.Second { // A slow machine only helps.
			t.Errorf("the node took 12 MiB in %v", took)
		}
		a.call("/shout")
		a.sleeps()
		contains(t, "writing after a sleep", a.call("/stdout", "n", "2"), "done")
	})
	r.attack(t, "a disk that is rewritten", template, func(t *testing.T, a actor) {
		for range 10 {
			a.call("/forget")
			contains(t, "writing", a.call("/disk", "n", "30"), "done")
			a.must("/pause")
		}
		for ctx := rig.Context(t, patience); folderSize(r.node.Dir+"/store") > 150*mib; time.Sleep(100 * time.Millisecond) {
			rig.Check(t, ctx.Err())
		}
		if size := folderSize(r.node.Dir + "/store"); size < 30*mib {
			t.Errorf("the store has only %d bytes", size)
		}
	})
	r.attack(t, "an endless answer", template, func(t *testing.T, a actor) {
		resp, err := a.Open(rig.Context(t, patience), http.MethodGet, client.ActorPath(a.id, "/endless?n=1000"), waits, nil)
		rig.Check(t, err)
		defer resp.Body.Close()
		for last, now := "", "0"; now != last; last, now = now, a.call("/poured") {
			if n, _ := strconv.Atoi(now); n > 100 {
				t.Fatalf("the node took %d MiB that the client has not read", n)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	r.attack(t, "endless headers", template, func(t *testing.T, a actor) {
		const ok, chunked = "HTTP/1.1 200 OK\r\n", "Transfer-Encoding: chunked\r\n\r\n"
		for _, answer := range [][2]string{
			{ok + "A: ", "a"}, {ok, "A: a\r\n"}, {"", "HTTP/1.1 100 Continue\r\n\r\n"},
			{ok + chunked + "0\r\n", "A: a\r\n"}, {ok + chunked + "1;", "a"},
		} {
			if body, err := a.post("/http/raw?" + url.Values{"n": {"1000"}, "start": answer[:1], "more": answer[1:]}.Encode()); err == nil {
				t.Errorf("%q gave %.100q", answer, body)
			}
		}
	})
}

func TestNetworkFloods(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 3<<30, 3000)
	spec := small
	spec.Memory = 512 * mib
	template := r.template(t, spec)
	flood := make([]byte, 8*mib)
	listen(t, "", fmt.Sprint(quietPort), greet)
	listen(t, "", fmt.Sprint(shortPort), func(c net.Conn) { c.Write(flood[:40<<10]) })
	listen(t, "", fmt.Sprint(floodPort), func(c net.Conn) {
		c.(*net.TCPConn).SetReadBuffer(4096)
		c.(*net.TCPConn).SetWriteBuffer(4096)
		c.Write(flood)
		<-t.Context().Done()
	})
	r.attack(t, "full connections", template, func(t *testing.T, a actor) {
		contains(t, "connecting", a.call("/connections", "n", "300", "to", fmt.Sprint(site, ":", floodPort)), "step 256")
		for last, now := int64(-1), r.usage().sockets; now > last; last, now = now, r.usage().sockets {
			time.Sleep(500 * time.Millisecond)
		}
		r.actor(t, r.bystander).reaches(site, fmt.Sprint(quietPort), site)
	})
	r.attack(t, "closed connections that are never read", template, func(t *testing.T, a actor) {
		contains(t, "connecting", a.call("/unread", "n", "1000", "to", fmt.Sprint(site, ":", shortPort)), "step 256")
	})
	r.attack(t, "queries", template, func(t *testing.T, a actor) {
		began := time.Now()
		before := len(heard.with("flood"))
		contains(t, "asking", a.call("/queries", "n", "20000"), "done")
		a.sleeps()
		// A slow machine only loosens this bound.
		if n, took := len(heard.with("flood"))-before, time.Since(began); float64(n) > 256+200*took.Seconds() {
			t.Errorf("the node's resolver got %d queries in %v", n, took)
		}
	})
}

// Here the template allows more than the machine has.
func TestASmallMachine(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 1<<30, 900)
	template := r.template(t, client.Spec{Memory: 2 << 30, Disk: 64 * mib})
	r.attack(t, "forks", template, func(t *testing.T, a actor) {
		_, _ = a.post("/http/fork?n=11") // The guest may crash.
		if peak, _ := os.ReadFile(r.machine.Pids + "/pids.peak"); string(peak) == "900\n" {
			t.Error("the machine ran out of threads")
		}
	})
	r.attack(t, "anonymous", template, func(_ *testing.T, a actor) { a.dies("/anonymous?n=1500", "machine had no more") })
	r.attack(t, "unmapped", template, func(_ *testing.T, a actor) { a.dies("/unmapped?n=1500", "machine had no more") })
	r.attack(t, "woken", template, func(_ *testing.T, a actor) { a.sleeps(); a.dies("/anonymous?n=1500", "machine had no more") })
}

// The node's bound is far above what its machine has. Each guest fits alone, and the four do not.
func TestGuestsTakeTurnsOnAMachineThatIsShortOfMemory(t *testing.T) {
	t.Parallel()
	r := newHogCluster(t, 1150*mib, 3000, "--node-memory", "8GiB")
	template := r.template(t, client.Spec{Memory: 1 << 30, Disk: 64 * mib})
	var all sync.WaitGroup
	for range 4 {
		a := r.actor(t, template)
		a.must("/http/poured")
		all.Go(func() {
			if body, err := a.post("/http/anonymous?n=450"); err != nil || !strings.Contains(body, "done") {
				t.Errorf("a guest that kept to its limit gave %.300q, %v", body, err)
			}
		})
	}
	all.Wait()
}
