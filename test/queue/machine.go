package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
)

const (
	programsDir = workDir + "/programs"
	// isolateCommand, as this program's first argument, has it become the program that the other arguments name.
	isolateCommand = "isolate"
)

// A machine runs each job in a cgroup of its own. A cluster's servers go ahead of its guests, and in one cgroup they
// would go ahead of every other cluster's guests too. The cgroup also measures the job, and ends what it leaves behind.
type machine struct {
	capacity capacity
	group    cgroup.Group // group is the parent of the jobs' cgroups.
	logs     string
	started  atomic.Int64
}

// newMachine empties dir, and keeps the jobs' logs there.
func newMachine(dir string, cores float64) (*machine, error) {
	own, err := cgroup.Own()
	if err != nil {
		return nil, err
	}
	if err := lockUntilExit(dir); err != nil {
		return nil, err
	}
	// The scripts that cut the power take a cgroup whose name begins with "torpor-" for their cluster's, and remove it.
	// A pid would not do for the name, since a run that was killed leaves its cgroup behind.
	m := &machine{group: own.Child("test-queue-" + rand.Text()[:8]), logs: filepath.Join(dir, "logs")}
	// Each job claims its peak, and few are at their peaks together. That leaves room for files' cache.
	m.capacity = capacity{cores: cores, mib: int(own.Capacity().Bytes >> 20)}
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(m.logs, 0o755), own.Delegate(), m.group.Make()); err != nil {
		return nil, err
	}
	// A new cgroup would weigh as much as one thread of another program.
	return m, errors.Join(m.group.Delegate(), m.group.SetWeight(int(math.Ceil(cores))))
}

// lockUntilExit keeps a second run from emptying dir under the first.
func lockUntilExit(dir string) error {
	fd, err := syscall.Open(dir+".lock", syscall.O_CREAT|syscall.O_RDWR|syscall.O_CLOEXEC, 0o644)
	if err == nil {
		err = syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another run of the tests is using %s: wait for it, or use another checkout", dir)
	}
	return err
}

func (m *machine) close() {
	if err := errors.Join(m.group.Remove(), os.RemoveAll(programsDir), os.RemoveAll(programsDir+raceSuffix(true))); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

// weight is a job's part of the processors when they are scarce. It follows the job's claim.
// The scenarios all weigh the same.
func (j *job) weight() int {
	if j.deadlines {
		return 2 * coresPerScenario
	}
	return int(math.Ceil(2 * max(j.needs.cores, 2)))
}

var notInFileNames = regexp.MustCompile(`[^A-Za-z0-9]+`)

func (m *machine) execute(ctx context.Context, j *job) result {
	r := result{job: j, began: time.Now()}
	if ctx.Err() != nil {
		r.err = errInterrupted
		return r
	}
	number := m.started.Add(1)
	r.log = filepath.Join(m.logs, fmt.Sprintf("%04d-%.150s.log", number, notInFileNames.ReplaceAllString(j.name, "-")))
	group := m.group.Child(fmt.Sprint(number))
	r.err = errors.Join(group.Make(), group.SetWeight(j.weight()))
	if r.err == nil {
		r.err = r.runInGroup(ctx, group)
	}
	_ = group.Remove() // What cannot be killed yet is tried again, and reported, when the machine is closed.
	if j.tests != nil {
		r.readEvents()
	}
	return r
}

// joinScript joins a cgroup through the files before "--", and then becomes the command after it.
const joinScript = `while [ "$1" != -- ]; do echo 0 >"$1"; shift; done; shift; exec "$@"`

// runInGroup runs the job, and measures it.
func (r *result) runInGroup(ctx context.Context, group cgroup.Group) error {
	argv, err := r.command()
	if err != nil {
		return err
	}
	log, err := os.Create(r.log)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, "sh", slices.Concat([]string{"-ec", joinScript, "sh"}, group.JoinFiles(), []string{"--"}, argv)...)
	cmd.Dir = r.job.dir
	cmd.Stdout, cmd.Stderr = log, log
	// A test may be the child of a shell. If an interrupt spared it, it would go on starting what the cgroup's removal kills.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	disk, err := newScratch()
	if err != nil {
		return err
	}
	defer disk.Close()
	if r.job.hasScratch() {
		cmd.ExtraFiles = []*os.File{disk}
		cmd.Env = append(cmd.Environ(), "TMPDIR="+scratchDir)
	}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	measure := func() {
		busy, _ := group.CPUTime() // A host that does not count it measures no cores.
		r.used.seconds = time.Since(began).Seconds()
		r.used.cores = busy.Seconds() / r.used.seconds
	}
	settingUp := r.job.tests != nil
	for tick := time.Tick(500 * time.Millisecond); ; {
		select {
		case <-tick:
			r.used.mib = max(r.used.mib, int((group.MemoryHeld()+scratchBytes(disk))>>20))
			settingUp = settingUp && !r.hasBegunATest()
			if settingUp {
				measure()
				r.setUp = r.used
			}
		case err := <-ended:
			measure()
			r.written = 512 * cmd.ProcessState.SysUsage().(*syscall.Rusage).Oublock
			return err
		}
	}
}

// command returns what the job runs in its folder. Tests get namespaces of their own, so that two jobs of a package
// cannot take each other's ports, and nothing that a test sends can leave the machine.
func (r *result) command() ([]string, error) {
	j := r.job
	if j.tests == nil {
		return j.argv, nil
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	root, err := os.Getwd()
	program, kept := filepath.Join(root, j.argv[0]), filepath.Join(root, strings.TrimSuffix(r.log, ".log"))
	argv := []string{self, isolateCommand}
	if j.hasScratch() {
		argv = append(argv, "/bin/sh", "-ec", scratchScript, "sh", kept)
	}
	return slices.Concat(argv, []string{program, j.runFlag()}, j.argv[1:]), err
}

// execIsolated returns only if it fails.
func execIsolated(argv []string) error {
	if err := localcluster.Isolate(); err != nil {
		return err
	}
	// With this mark left, the test's own call of Isolate would do nothing, and so would not be tested.
	if err := os.Unsetenv(localcluster.IsolatedVariable); err != nil {
		return err
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}
