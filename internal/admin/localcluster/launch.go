package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// Options describe a cluster for Launch.
type Options struct {
	Program        string   // Program is the path of the torpor program.
	Dir            string   // Dir is the cluster's folder.
	Nodes, Workers int      // Zero means the default of `torpor up`.
	Netns          bool     // Netns gives each process a network namespace of its own.
	Args           []string // Args are more flags for `torpor up`.
	Env            []string // Env is added to the environment of every process.
}

// Running is a cluster that Launch started. It is safe for concurrent use.
type Running struct {
	dir string
	up  *child

	mu   sync.Mutex
	info Info // info is the last cluster.json that could be read.
}

// Launch runs `torpor up` as a child, on free ports, and returns once it serves. ctx
// covers only the start. The output goes to up.log in o.Dir. If this process dies, the cluster stops.
func Launch(ctx context.Context, o Options) (*Running, error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(o.Program, "up", "--dir", dir, "--port", "0", "--netns="+strconv.FormatBool(o.Netns), "--watch-stdin")
	if o.Nodes != 0 {
		cmd.Args = append(cmd.Args, "--nodes", strconv.Itoa(o.Nodes))
	}
	if o.Workers != 0 {
		cmd.Args = append(cmd.Args, "--workers", strconv.Itoa(o.Workers))
	}
	cmd.Args = append(cmd.Args, o.Args...)
	cmd.Env = append(os.Environ(), o.Env...)
	// The pipe stays open until this process or the child ends. With --watch-stdin, the child stops when it closes.
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	r, err := startUp(cmd, dir)
	if err != nil {
		return nil, err
	}
	if err := r.await(ctx); err != nil {
		r.Stop() // Its error would only repeat err.
		return nil, err
	}
	return r, nil
}

// startUp starts a `torpor up` of dir.
func startUp(cmd *exec.Cmd, dir string) (_ *Running, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	r := &Running{dir: dir}
	r.up, err = spawn(cmd, r.log())
	return r, err
}

// await returns once the cluster serves.
func (r *Running) await(ctx context.Context) error {
	return poll(ctx, func() (bool, error) {
		if r.up.hasExited() {
			return false, fmt.Errorf("torpor up ended before it served:\n%s", tail(r.log()))
		}
		info, err := Read(r.dir)
		r.info = info
		return err == nil && info.PID == r.up.Pid, nil
	})
}

func (r *Running) log() string { return filepath.Join(r.dir, "up.log") }

// Dir returns the cluster's folder.
func (r *Running) Dir() string { return r.dir }

// Info returns cluster.json as it reads now, or as it last read.
func (r *Running) Info() Info {
	r.mu.Lock()
	defer r.mu.Unlock()
	if info, err := Read(r.dir); err == nil {
		r.info = info
	}
	info := r.info
	info.Routers = slices.Clone(info.Routers)
	info.Processes = slices.Clone(info.Processes)
	return info
}

// Client returns a new client of the ith router, counting from 0.
func (r *Running) Client(i int) *client.Client {
	info := r.Info()
	return info.Doors()[i].Client(info.Token)
}

func (r *Running) process(name string) (Process, error) {
	p, ok := r.Info().Process(name)
	if !ok {
		return p, fmt.Errorf("the cluster has no process %q", name)
	}
	return p, nil
}

// Signal signals a process. The error is os.ErrProcessDone if it does not run.
func (r *Running) Signal(name string, sig os.Signal) error {
	p, err := r.process(name)
	if err != nil {
		return err
	}
	return p.Signal(sig)
}

// Wait returns once a process has ended.
func (r *Running) Wait(ctx context.Context, name string) error {
	p, err := r.process(name)
	if err != nil {
		return err
	}
	return p.Wait(ctx)
}

// Restart kills a process if it still runs, and runs its argv with env (KEY=VALUE) added.
// It does not wait for the process to serve, which may depend on others: Ready does.
func (r *Running) Restart(name string, env ...string) error {
	p, err := r.process(name)
	if err != nil {
		return err
	}
	if err := p.Signal(syscall.SIGKILL); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := p.Wait(ctx); err != nil {
		return fmt.Errorf("wait for %s to die: %w", name, err)
	}
	c, err := p.start(env...)
	if err != nil {
		return err
	}
	if err := Announce(r.dir, name, c.Pid); err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		if c.hasExited() {
			return false, fmt.Errorf("%s ended at once:\n%s", name, tail(p.Log()))
		}
		return p.Role == RoleRouter || lockHolder(p.Dir) == c.Pid, nil
	})
}

// SetProgram has a process run another program from its next Restart on.
func (r *Running) SetProgram(name, program string) error {
	return withInfoLock(r.dir, func() error {
		info, err := Read(r.dir)
		if err != nil {
			return err
		}
		for _, p := range info.Processes {
			if p.Name == name {
				p.Argv[0] = program
			}
		}
		return writeJSON(infoPath(r.dir), info)
	})
}

// Ready returns once a process serves.
func (r *Running) Ready(ctx context.Context, name string) error {
	p, err := r.process(name)
	if err != nil {
		return err
	}
	if err := poll(ctx, func() (bool, error) { return p.serves(ctx), nil }); err != nil {
		return fmt.Errorf("wait for %s: %w. Its log ends:\n%s", name, err, tail(p.Log()))
	}
	return nil
}

// Stop sends SIGTERM to `torpor up`, and waits for it. It may be called again.
func (r *Running) Stop() error {
	r.up.Signal(syscall.SIGTERM) // This fails only if it has already ended.
	return r.wait()
}

func (r *Running) wait() error {
	<-r.up.exited
	if r.up.err != nil {
		return fmt.Errorf("torpor up: %w:\n%s", r.up.err, tail(r.log()))
	}
	return nil
}
