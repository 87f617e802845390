package gvisor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/internal/sandbox/pager"
)

const (
	// patience is only there to end a test that hangs.
	patience = 2 * time.Minute
	mib      = 1 << 20
)

// builds can be pointed at a gVisor that lacks a patch, to see that patch's test fail.
var builds = cmp.Or(os.Getenv("TORPOR_TEST_BUILDS"), "../../../bin/sandbox")

// guestProgram is testdata/guest, built.
var guestProgram []byte

func TestMain(m *testing.M) {
	if dir := os.Getenv(nodeEnv); dir != "" {
		runNode(dir)
	}
	if err := errors.Join(Check(builds), buildGuest()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

func buildGuest() error {
	dir, err := os.MkdirTemp("", "guest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	cmd := exec.Command("go", "build", "-o", dir, "./testdata/guest")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		return err
	}
	guestProgram, err = os.ReadFile(filepath.Join(dir, "guest"))
	return err
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type sweptRAM struct {
	*ram
	after func() int
}

func (m sweptRAM) SweepAfter() int { return m.after() }

// ram is a Memory. Its working set is what the last wake used.
type ram struct {
	mu          sync.Mutex
	pages       map[uint32][]byte
	used, ahead []uint32
	// before, if set, can delay or fail each call, by name.
	before func(call string) error
	// beforePage, if set, can delay the load of a page, by its bytes.
	beforePage func(data []byte)
}

func (m *ram) enter(call string) error {
	m.mu.Lock()
	before := m.before
	m.mu.Unlock()
	if before == nil {
		return nil
	}
	return before(call)
}

func (m *ram) intercept(before func(call string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.before = before
}

func (m *ram) clone() *ram {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &ram{pages: maps.Clone(m.pages), used: m.used, ahead: m.used}
}

func (m *ram) size() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.pages) * actor.PageSize
}

func (m *ram) WorkingSet(context.Context) ([]uint32, error) { return m.ahead, nil }

func (m *ram) MarkUsed(pages []uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.used = pages
}

func (m *ram) LoadRuns(_ context.Context, pages []uint32, fn func([]actor.PageRun) error) error {
	if err := m.enter("Load"); err != nil {
		return err
	}
	var run []byte
	for i, page := range pages {
		m.mu.Lock()
		data, beforePage := m.pages[page], m.beforePage
		m.mu.Unlock()
		if data == nil {
			return nil
		}
		if beforePage != nil {
			beforePage(data)
		}
		run = append(run, data...)
		if i+1 == len(pages) || pages[i+1] != page+1 || page%16 == 15 {
			if err := fn([]actor.PageRun{{First: page + 1 - uint32(len(run)/actor.PageSize), Data: run}}); err != nil {
				return err
			}
			run = run[:0]
		}
	}
	return nil
}

func (m *ram) WriteAt(p []byte, off int64) error {
	if err := m.enter("WriteAt"); err != nil {
		return err
	}
	p = bytes.Clone(p)
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := 0; i < len(p); i += actor.PageSize {
		m.pages[uint32((off+int64(i))/actor.PageSize)] = p[i : i+actor.PageSize]
	}
	return nil
}

func (m *ram) Discard(off, n int64) error {
	if err := m.enter("Discard"); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for page := off / actor.PageSize; page < (off+n)/actor.PageSize; page++ {
		delete(m.pages, uint32(page))
	}
	return nil
}

// rig is a pool, and a plain folder that serves as one guest's volume.
type rig struct {
	sweepAfter func() int // sweepAfter, if set, makes the guests' Memory a pager.Sweeper.
	lender     *lender    // lender, if set, is that of the next restore.

	restoreFrozen bool // restores leave their guests frozen

	t    testing.TB
	pool *Pool
	dir  string
	spec actor.Spec
	// lineage is that of the next start.
	lineage string
	// unwatched sends every fault through the sentry, as on a host with no userfaultfd.
	unwatched bool
}

func newRig(t testing.TB) *rig {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	return newRigWith(t, Config{Spares: 1})
}

func newRigWith(t testing.TB, cfg Config) *rig {
	r := &rig{t: t, dir: t.TempDir(), spec: smallSpec}
	makeVolume(t, r.dir)
	if cfg.Builds == "" {
		cfg.Builds = builds
	}
	cfg.Dir = filepath.Join(r.dir, strings.Repeat("long", 50))
	var err error
	r.pool, err = NewPool(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, r.pool.Close()) })
	return r
}

var smallSpec = actor.Spec{Command: []string{"guest"}, Memory: 512 * mib, CPUs: 2, Processes: 256}

func makeVolume(t testing.TB, dir string) {
	check(t, os.MkdirAll(filepath.Join(dir, "root/bin"), 0o755))
	check(t, os.Mkdir(filepath.Join(dir, "unlinked"), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, "root/bin/guest"), guestProgram, 0o755))
}

func volumeFiles(dir string) func() (root, unlinked *os.File, err error) {
	return func() (*os.File, *os.File, error) { // the collector closes them
		root, err1 := os.Open(filepath.Join(dir, "root"))
		unlinked, err2 := os.Open(filepath.Join(dir, "unlinked"))
		return root, unlinked, errors.Join(err1, err2)
	}
}

// image is a checkpoint without its files.
type image struct {
	memory *ram
	kernel []byte
	build  string
}

// guest is a running testdata/guest.
type guest struct {
	*Sandbox
	rig     *rig
	memory  *ram
	network *network.Network
	output  bytes.Buffer // to be read after Close
}

// start boots the guest if from is nil. It runs on from.memory itself.
func (r *rig) start(from *image) (*guest, error) {
	g := &guest{rig: r, memory: &ram{pages: map[uint32][]byte{}}}
	o := Options{Spec: r.spec, Files: volumeFiles(r.dir), Output: &g.output, Lineage: r.lineage}
	if from != nil {
		o.Frozen = r.restoreFrozen
		g.memory = from.memory
		o.Build = from.build
		o.Kernel = func() ([]byte, error) { return from.kernel, nil }
	}
	o.Memory = g.memory
	if r.sweepAfter != nil {
		o.Memory = sweptRAM{g.memory, r.sweepAfter}
	}
	if r.lender != nil {
		o.Lender = func() pager.Lender { return r.lender }
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var err error
	if r.unwatched {
		g.Sandbox = r.startUnwatched(ctx, o)
	} else if g.Sandbox, err = r.pool.Start(ctx, o); err != nil {
		return nil, err
	}
	policy, err := network.NewPolicy(r.spec.AllowEgress, nil, nil)
	check(r.t, err)
	g.network, err = network.New(g.Link(), policy)
	check(r.t, err)
	g.network.SetKernel(g.Sandbox)
	g.network.OpenEgress(func(context.Context) error { return nil })
	go func() {
		<-g.Done()
		g.network.Close()
	}()
	return g, nil
}

func (r *rig) startUnwatched(ctx context.Context, o Options) *Sandbox {
	args, err := newGuestArgs(o.Spec)
	check(r.t, err)
	s, err := r.pool.take(ctx, r.pool.current)
	check(r.t, err)
	s.pager.Descriptor = nil
	s.taken.Store(true)
	check(r.t, s.start(ctx, o, args))
	return s
}

// bothWays runs a test with faults that go straight to the pager, and with faults that go through the sentry.
func bothWays(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	for name, unwatched := range map[string]bool{"watched": false, "unwatched": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.unwatched = unwatched
			test(t, r)
		})
	}
}

func (r *rig) boot() *guest {
	r.t.Helper()
	g, err := r.start(nil)
	check(r.t, err)
	eventually(r.t, "the guest listens", func() bool {
		_, err := g.try("ping")
		if !errors.Is(err, syscall.ECONNREFUSED) {
			check(r.t, err)
		}
		return err == nil
	})
	return g
}

func (r *rig) restore(from image) *guest {
	r.t.Helper()
	from.memory = from.memory.clone()
	g, err := r.start(&from)
	check(r.t, err)
	return g
}

func (g *guest) save() image {
	g.rig.t.Helper()
	g.network.BeforeCut()
	kernel, err := g.Save(nil)
	check(g.rig.t, err)
	return image{g.memory.clone(), kernel, g.Build()}
}

// sleep saves the guest and ends it.
func (g *guest) sleep() image {
	g.rig.t.Helper()
	check(g.rig.t, g.Freeze())
	defer g.Close()
	return g.save()
}

// cycle moves the guest to a new sandbox.
func (g *guest) cycle() *guest {
	g.rig.t.Helper()
	return g.rig.restore(g.sleep())
}

func (g *guest) dial() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := g.network.Dial(ctx, 8080)
	if err == nil {
		conn.SetDeadline(time.Now().Add(patience))
	}
	return conn, err
}

// try calls an operation of the guest.
func (g *guest) try(output ...any) (string, error) {
	url := "http://guest"
	for _, w := range output {
		url += fmt.Sprint("/", w)
	}
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return g.dial() },
	}}
	resp, err := client.Get(url)
	if err != nil {
		return "", errors.Join(err, g.Err())
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", url, body)
	}
	return string(body), err
}

func (g *guest) do(output ...any) string {
	g.rig.t.Helper()
	answer, err := g.try(output...)
	check(g.rig.t, err)
	return answer
}

func (g *guest) number(output ...any) int {
	g.rig.t.Helper()
	n, err := strconv.Atoi(g.do(output...))
	check(g.rig.t, err)
	return n
}

// wantEnd waits for the guest to end by itself, for a cause.
func (g *guest) wantEnd(cause error) {
	g.rig.t.Helper()
	eventually(g.rig.t, "the guest has ended", func() bool { return g.Err() != nil })
	if !errors.Is(g.Err(), cause) {
		g.rig.t.Fatalf("the guest ended with %q, want %q", g.Err(), cause)
	}
}

// hostProcesses lists the pids in a cgroup's folder and in those directly under it.
func hostProcesses(dir string) (pids []string) {
	files, _ := filepath.Glob(filepath.Join(dir, "*", "cgroup.procs"))
	for _, file := range append(files, filepath.Join(dir, "cgroup.procs")) {
		text, _ := os.ReadFile(file)
		pids = slices.AppendSeq(pids, strings.FieldsSeq(string(text)))
	}
	return pids
}
