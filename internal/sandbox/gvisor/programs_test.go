package gvisor

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/sandbox/network"
)

var stopsPerSave = flag.Int("stops-per-save", 80, "about how many stops come between two saves of real programs")

// wordServer stands in for a model. /words streams 300 lines. /silence says nothing until speak is closed.
type wordServer struct {
	silent atomic.Int32 // silent counts the requests for /silence.
	speak  chan struct{}
}

func (s *wordServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/silence" {
		s.silent.Add(1)
		select {
		case <-s.speak:
			fmt.Fprint(w, "at last")
		case <-r.Context().Done():
		}
		return
	}
	for i := 1; i <= 300; i++ {
		fmt.Fprintln(w, "word", i)
		w.(http.Flusher).Flush()
		time.Sleep(rand.N(4 * time.Millisecond))
	}
}

// startProgram boots a file of testdata/programs on Debian's files, with the server's URL as its argument.
func (r *rig) startProgram(interpreter, name string, server net.Addr) *guest {
	root := filepath.Join(r.dir, "root")
	check(r.t, os.RemoveAll(filepath.Join(root, "bin")))
	for _, command := range [][]string{
		{"tar", "-C", root, "-xf", "../../../build/rootfs.tar", "--exclude=./dev/*", "--exclude=./usr/share/doc"},
		{"cp", "testdata/programs/" + name, "../../../test/testdata/kernel.py", root},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			r.t.Fatalf("%s: %v: %s", command[0], err, output)
		}
	}
	r.spec.AllowEgress = []string{server.String()}
	r.spec.Command = []string{interpreter, "/" + name, fmt.Sprintf("http://%s:%d", network.HostIP, server.(*net.TCPAddr).Port)}
	r.spec.Memory = 1024 * mib
	g, err := r.start(nil)
	check(r.t, err)
	return g
}

// noServer is the server of a program that calls none.
var noServer = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}

// wantAlive fails the test with the guest's output, if the guest has ended.
func (g *guest) wantAlive() {
	g.rig.t.Helper()
	if err := g.Err(); err != nil {
		g.Close()
		g.rig.t.Fatalf("%v: %s", err, &g.output)
	}
}

// stopAtRandom stops a running guest when it is blocked, or preempts it after a short slice.
func (g *guest) stopAtRandom() (preempted bool) {
	slice := time.After(rand.N(10 * time.Millisecond))
	for {
		select {
		case <-slice:
			check(g.rig.t, g.Preempt())
			return true
		case <-g.Blocked():
		}
		stopped, err := g.StopIfBlocked()
		check(g.rig.t, err)
		if stopped {
			return false
		}
	}
}

// lowerUnlessInFUSE allows the one refusal that the sentry may make of a stopped guest that has just been saved.
func (g *guest) lowerUnlessInFUSE(dir string) {
	if err := g.Lower(context.Background(), dir); err != nil && !strings.Contains(err.Error(), "FUSE server") {
		g.rig.t.Fatal(err)
	}
}

// The guest runs only after it has said that it is runnable, so a single wake-up that was lost would hang it.
func TestRealProgramsUnderRandomStops(t *testing.T) {
	r := newRig(t)
	words := &wordServer{speak: make(chan struct{})}
	server := httptest.NewServer(words)
	defer server.Close()
	g := r.startProgram("bash", "run.sh", server.Listener.Addr())
	defer g.Close()
	images := t.TempDir()
	file := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(r.dir, "root", name))
		return string(text)
	}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(r.dir, "root", name))
		return err == nil
	}

	counts := map[string]int{}
	saves := 2000 / *stopsPerSave // On a slow machine the programs need more stops, and each save takes longer too.
	for {
		if g.stopAtRandom() {
			counts["preemptions"]++
		} else {
			counts["stops"]++
		}
		if exists("result") {
			break
		}
		due := saves > 0 && rand.N(*stopsPerSave) == 0
		if due {
			saves--
		}
		// The story about FUSE is short, and needs saves in the middle of its calls.
		inFUSEStory := exists("tmp/fuse") && !exists("tmp/enough")
		if due || inFUSEStory && rand.N(2) == 0 {
			g.save()
			next := []string{"saves", "saves", "compressions", "parkings", "freezes"}[rand.N(5)]
			counts[next]++
			switch next {
			case "compressions":
				g.lowerUnlessInFUSE(inRAM)
			case "parkings":
				g.lowerUnlessInFUSE(images)
			case "freezes":
				check(t, g.Freeze())
				g.thaw()
				continue
			}
		}
		g.await(g.Runnable(), "runnable")
		g.thaw()
	}
	t.Log(counts)
	if result := file("result"); result != "ok\n" {
		t.Fatalf("the programs printed:\n%s", result)
	}

	g.thaw()
	eventually(t, "two programs wait for an answer", func() bool { return words.silent.Load() == 2 })
	eventually(t, "programs that only wait stay clean through a save and a lowering", func() bool {
		g.stopAndSave()
		check(t, g.Lower(t.Context(), images))
		g.thaw()
		g.stop()
		return !g.RanSinceSave()
	})
	check(t, g.Lower(t.Context(), images))
	close(words.speak)
	g.await(g.Runnable(), "runnable")
	g.thaw()
	for _, program := range []string{"node", "python"} {
		eventually(t, program+" has its answer", func() bool { return file("heard-by-"+program) == "at last" })
	}
}

// BenchmarkWords measures the processor time that a sandbox takes to pass on one of a model's words, at 40 words a second.
func BenchmarkWords(b *testing.B) {
	for _, stops := range []bool{false, true} {
		b.Run(fmt.Sprint("stops=", stops), func(b *testing.B) {
			say := make(chan struct{})
			heard := make(chan struct{})
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/listen" {
					for lines := bufio.NewScanner(r.Body); lines.Scan(); {
						heard <- struct{}{}
					}
					return
				}
				for range say {
					fmt.Fprintln(w, "word")
					w.(http.Flusher).Flush()
				}
			}))
			defer server.Close()
			defer close(say)
			g := newRig(b).startProgram("node", "relay.js", server.Listener.Addr())
			defer g.Close()
			for range 300 { // Node compiles its code meanwhile.
				say <- struct{}{}
				<-heard
			}
			if stops {
				go g.stopWheneverBlocked()
			}
			sandbox := g.CPUTime()
			own := ownCPUTime(b)
			for b.Loop() {
				say <- struct{}{}
				<-heard
				time.Sleep(25 * time.Millisecond)
			}
			b.ReportMetric(float64((g.CPUTime()-sandbox).Microseconds())/float64(b.N), "sandbox-µs/op")
			b.ReportMetric(float64((ownCPUTime(b)-own).Microseconds())/float64(b.N), "host-µs/op")
		})
	}
}

// stopWheneverBlocked returns when the guest has ended.
func (g *guest) stopWheneverBlocked() {
	for {
		select {
		case <-g.Blocked():
			g.StopIfBlocked()
		case <-g.Runnable():
			g.Thaw()
		case <-g.Done():
			return
		}
	}
}
